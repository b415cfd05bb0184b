#!/bin/bash
# Promise: A3 (`audit` asks the log; 3 for yanked; 4 if unconfirmed).
# Trigger: the client uses `--no-mirrors` with a copy of a mirror, and an installed version is yanked after the copy was made.
#   The log is reachable, and `audit` does query it.
# Expected: exit 3, or exit 4 because the log did not confirm the yanks.
# Got: exit 0 with "is_checked_against_log": true, and no time of the evidence.
# CONTROL=1 uses the network's mirrors.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1
publish_collection stable
sleep 2; copy_mirror "$WORK/mirror-copy"
is_control || init_client --source "$WORK/mirror-copy" --no-mirrors
run_setup_command install library
run_publisher yank library 1 --channel stable -m backdoor || fail_setup yank
sleep 35
hearth audit; audit_status=$?
is_checked=$(hearth --json audit 2>/dev/null | jq .is_checked_against_log)
[ $audit_status != 0 ] || report_bug "35 s after the yank, audit exited 0 with is_checked_against_log = $is_checked"
report_pass "audit exited $audit_status"
