#!/bin/bash
# CI: required
# Promise: M3 (a request ends after 6 s of silence; with every source bad, an install ends after 8 s), B5, B8, V14.
# Trigger: a read of a directory source blocks. A FIFO at evidence/head stands for a hung network mount. The mirrors are healthy.
# Expected: the install bypasses the source and exits 0.
# Got: the command never exits.
# CONTROL=1 makes evidence/head an empty file.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1; publish_collection stable
mkdir -p "$WORK/source/evidence"
if is_control; then touch "$WORK/source/evidence/head"; else mkfifo "$WORK/source/evidence/head"; fi
timeout -s KILL 60 hearth install library --source "$WORK/source"; install_status=$?
[ $install_status = 0 ] || report_bug "with three healthy mirrors, install had not exited after 60 s (status $install_status)"
report_pass "install exited 0"
