#!/bin/bash
# Promises: S6 ("no needed run restarts").
# Trigger: that of failover_restarts_last_first_build.sh, but the next planner's node was down between the draw and the votes.
# Expected: the third run continues.
# Got: that node dated the draw and the votes alike, and restarted the run.
STOP_STANDBYS=1 exec "$(dirname "$0")/failover_restarts_last_first_build.sh"
