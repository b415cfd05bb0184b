#!/bin/bash
# CI: skipped, it is slow
# Promise: with the uplink down, `hearth install NAME --peers mdns` installs what a peer has installed (docs/developers.md).
# Trigger: the peer's `application` runs on a replaced library, because its rebuild on `staging` is pending.
# Expected: a machine without a route to the network installs `application` with the fixed library.
# Got: it exits 4, because only the log can confirm that the peer does not withhold the rebuild.
CHANNEL=staging exec "$(dirname "$0")/peer_serves_promoted_replacement.sh"
