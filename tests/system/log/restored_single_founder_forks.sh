#!/bin/bash
# Promises: L1, B2, O6.
# Trigger: 4ae497b creates a network with one replica. It grows to three, and the founder is restored from an earlier backup.
# Expected: the founder recovers from its peers, or answers nothing.
# Got: its disk equals that of a log that never grew, so it serves a second log.
# CONTROL=1 empties the disk of replica 2 instead.
FOUNDING_BINARY=$HEARTH_4AE497B REPLICA_COUNT=3 FAULT=backup exec "$(dirname "$0")/founder_of_grown_log_forks.py"
