#!/bin/bash
# CI: required
# Promise: C8; docs/developers.md: "The client remembers every yank that it has seen [...], so a source cannot hide it later."
# Trigger: the mirrors are down, and the only source was copied before a yank. An install exits 4, because a majority of the
#   replicas reports the yank. The user retries, as the manual advises, while the replicas are paused.
# Expected: the retry exits 3 or 4.
# CONTROL=1 keeps the replicas running.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_synthetic_recipe library 2; publish_collection stable
sleep 2; copy_mirror "$WORK/mirror-copy"; init_client --source "$WORK/mirror-copy"
run_publisher yank library 2 --channel stable -m backdoor >/dev/null || fail_setup yank
list_node_pids mirror | xargs kill -9
hearth install library >"$WORK/first.log" 2>&1 && fail_setup "the first install exited 0: $(cat "$WORK/first.log")"
grep -q 'the log reports a yanked version' "$WORK/first.log" || fail_setup "the first install: $(cat "$WORK/first.log")"
is_control || list_node_pids log | xargs kill -STOP
hearth install library >"$WORK/second.log" 2>&1
status=$?
list_node_pids log | xargs kill -CONT
[ $status = 0 ] && report_bug "after 'the log reports a yanked version', the retry exited 0: $(paste -sd ' ' "$WORK/second.log")"
report_pass "the retry exited $status"
