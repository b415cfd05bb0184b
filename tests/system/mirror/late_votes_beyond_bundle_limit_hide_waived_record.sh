#!/bin/bash
# CI: skipped, it is an open bug
# Promises: V10 (a waiver takes its operator's variant of a disputed output), B7.
# Trigger: that of colluders_late_votes_hide_waived_record.py with 48 packages, so that the colluders' late votes exceed 128 MiB.
# Expected: a client with the waiver installs the variants of the waived operator.
# Got: the bundle holds only each action's earliest late votes.
# CONTROL=1 appends the waived operator's votes before the colluders'.
ACTION_COUNT=48 exec "$(dirname "$0")/colluders_late_votes_hide_waived_record.py"
