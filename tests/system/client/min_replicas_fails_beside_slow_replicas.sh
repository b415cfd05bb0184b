#!/bin/bash
# CI: skipped, it is an open bug
# Promise: V9 (`[checkpoint]`), B6 (a rebuild must not stall other work).
# Trigger: that of log/distant_replica_signs_no_checkpoint.py, but two of five replicas need 1.2 s to answer, as on an overloaded machine.
# Expected: installs under `min_replicas = 4` succeed.
# Got: a checkpoint waits at most 1 s for a late replica, so each has only three signatures.
# CONTROL=1 adds no latency.
# Tier: timed
ROUND_TRIP_SECONDS=1.2 exec "$(dirname "$0")/../log/distant_replica_signs_no_checkpoint.py"
