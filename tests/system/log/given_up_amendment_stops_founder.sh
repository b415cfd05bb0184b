#!/bin/bash
# Promise: O6.
# Trigger: that of abandoned_voters_start_epoch. No operator empties the directory of founder 1.
# Expected: founder 1 rejoins, and serves every acknowledged yank. Seen: it exits.
# CONTROL=1 omits the last partition, and empties that directory.
# CI: skipped, slow
[ -n "${CONTROL:-}" ] || export WITHOUT_RESET=1
exec "$(dirname "$0")/abandoned_voters_start_epoch.py"
