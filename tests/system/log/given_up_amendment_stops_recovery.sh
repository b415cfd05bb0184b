#!/bin/bash
# Promise: O6, O7.
# Trigger: that of recovery_waits_for_unprobed_retired_replica. No operator empties the directories of replicas 4 and 5.
# Expected: the log resumes within 40 s of their return. Seen: it elects no leader.
# CONTROL=1 lets founder 3 open connections, and empties those directories.
# CI: skipped, slow
[ -n "${CONTROL:-}" ] || export WITHOUT_RESET=1
exec "$(dirname "$0")/recovery_waits_for_unprobed_retired_replica.py"
