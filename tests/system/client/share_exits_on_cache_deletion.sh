#!/bin/bash
# Promise: C11 (the cache directory is safe to delete).
# Trigger: the cache directory is deleted while `hearth share` runs.
# Expected: it packs the outputs again and keeps serving.
# Got: it exits 1 within 5 s.
# CONTROL=1 keeps the directory.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1; publish_collection stable
run_setup_command install library
hearth share --no-mdns --listen 127.0.0.1:0 >"$WORK/share.log" 2>&1 & share_pid=$!; EXTRA_PIDS+=($share_pid)
for _ in $(seq 100); do grep -q Sharing "$WORK/share.log" || sleep 0.1; done
kill -0 $share_pid || fail_setup share
is_control || rm -rf "$HEARTH_HOME/cache"
sleep 12
kill -0 $share_pid 2>/dev/null || report_bug "share exited: $(tail -1 "$WORK/share.log" | sed "s#$WORK##")"
report_pass "share is still running"
