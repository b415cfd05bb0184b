#!/bin/bash
# Open bug: intermittent, because it depends on which source wins a race
# Tier: timed
# Promise: M22 (a peer that was only slow is preferred again).
# Trigger: that of lan_peer_serves_installs, but the peer sends at 100 Mbit/s after its pause too. The downlink has 20 Mbit/s.
# Expected: over 90% comes from the peer. Seen: less in 9 of 20 runs.
# CONTROL=1 removes the peer's rate limit at its pause.
[ -n "${CONTROL:-}" ] || export KEEP_RATE_LIMIT=1
exec "$(dirname "$0")/lan_peer_serves_installs.py"
