#!/bin/bash
# CI: required
# Promise: C8 ("Seen yanks bind all profiles until withdrawn"), V11 ("A successful install needs no replica") and C15 (silence warns).
# Trigger: while the mirrors are paused, an install from a static copy exits 4, because the log reports a yank. The publisher
#   withdraws the yank and the mirrors resume. The user installs from a current mirror, with --no-mirrors and then with the log paused.
# Expected: both installs exit 0, as they do in a new home, because the mirror shows the publisher's withdrawal.
# CONTROL=1 omits the first install.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_synthetic_recipe library 2; publish_collection stable
sleep 2; copy_mirror "$WORK/mirror-copy"
run_publisher yank library 2 --channel stable -m mistake >/dev/null || fail_setup yank
if ! is_control; then
  list_node_pids mirror | xargs kill -STOP
  HEARTH_NETWORK_TIMEOUT=1s timeout 100 hearth install library --source "$WORK/mirror-copy" >"$WORK/first.log" 2>&1
  list_node_pids mirror | xargs kill -CONT
  grep -q 'the log reports a yanked version' "$WORK/first.log" || fail_setup "the first install: $(cat "$WORK/first.log")"
fi
run_publisher yank library 2 --channel stable --undo >/dev/null || fail_setup "yank --undo"
mirror_url=$(get_node_field mirror 0 url)
hearth -q --home "$WORK/new-home" init --trust-file "$NET/trust.toml" --channel stable >/dev/null || fail_setup init
sleep 5
run_setup_command --home "$WORK/new-home" install library --no-mirrors --source "$mirror_url"
timeout 60 hearth install library --no-mirrors --source "$mirror_url" >"$WORK/second.log" 2>&1
source_status=$?
list_node_pids log | xargs kill -STOP
timeout 60 hearth install library >"$WORK/third.log" 2>&1
silent_status=$?
list_node_pids log | xargs kill -CONT
summary="after the withdrawal, install exits $source_status with --no-mirrors and $silent_status with a silent log: $(paste -sd ' ' "$WORK/second.log")"
[ "$source_status$silent_status" = 00 ] || report_bug "$summary"
report_pass "$summary"
