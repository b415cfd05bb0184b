#!/bin/bash
# CI: skipped, it is slow
# Promise: a peer serves its packages under the release that each came from, and "each refresh adds them for 20 s" (docs/evidence.md).
# Trigger: the peer has `tool` from an earlier release. The latest one has a check whose build graph is 40 levels deep. The mirror is 200 ms away.
# Expected: a client installs `tool --release N` from the peer. Got: each refresh spends its 20 s on the check, and omits every earlier release.
#   CONTROL=1 does not promote the fix.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_synthetic_recipe stage-0 1
for index in $(seq 40); do write_synthetic_recipe "stage-$index" 1 '' "build_dependencies = [\"stage-$((index - 1))\"]"; done
write_library library 1 'build_dependencies = ["stage-40"]'; write_program application library; write_synthetic_recipe tool 1
start_channels
run_client install tool
release=$(hearth --json list | jq -r '[.. | (.release_sequence? // .release?) | numbers][0]')
write_synthetic_recipe tool 2
publish_collection staging; run_publisher_setup promote staging stable
write_library library 2 'build_dependencies = ["stage-40"]' 'replaces.versions = ["1"]'; write_program application library "$UNBUILDABLE"
publish_fix staging
is_control || run_publisher_setup promote staging stable
wait_for_mirrors
PYTHONPATH=$(dirname "${BASH_SOURCE[0]}")/../lib:${PYTHONPATH:-} python3 -c '
import sys, time, types
from delay_proxy import start_delay_proxy
start_delay_proxy(types.SimpleNamespace(allocate_url=lambda: "http://127.0.0.1:19801"), types.SimpleNamespace(url=sys.argv[1].rstrip("/")), 0.2)
time.sleep(600)' "$(get_node_field mirror 0 url)" &
EXTRA_PIDS+=("$!")
curl -fs --retry 10 --retry-delay 1 --retry-all-errors -o /dev/null http://127.0.0.1:19801/health || fail_setup "the proxy"
init_client --channel stable --no-mirrors --source http://127.0.0.1:19801
hearth share --listen 127.0.0.1:19802 >"$WORK/share.log" 2>&1 &
EXTRA_PIDS+=("$!")
HEARTH_HOME=$WORK/client; init_client --channel stable --no-mirrors --source http://127.0.0.1:19802
start_time=$SECONDS
while [ $((SECONDS - start_time)) -lt 170 ]; do
  output=$(timeout 60 hearth install tool --release "$release" 2>&1) && report_pass "release $release installs after $((SECONDS - start_time)) s"
  sleep 3
done
cat "$WORK/share.log"; echo "$output"
report_bug "after three refreshes, the install of release $release fails: $(grep -m1 error <<<"$output")"
