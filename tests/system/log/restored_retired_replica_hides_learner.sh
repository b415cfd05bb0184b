#!/bin/bash
# Promise: B2, L1, O6.
# Trigger: that of wiped_retired_replica_hides_learner.py, but the retired founder is restored from a backup too.
# Expected: the founders wait for replica 4.
RESTORE_RETIRED=1 exec "$(dirname "$0")/wiped_retired_replica_hides_learner.py"
