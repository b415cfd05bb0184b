#!/bin/bash
# CI: skipped, it is slow
# Promise: after a kill, the next install continues from the data that was already verified (docs/developers.md, docs/blobs.md).
# Trigger: the profile has a package of each of two channels, as in the tutorial. An upgrade is killed after half of the second one's 120 MB.
# Expected: the next upgrade downloads less than 90 MB.
. "$(dirname "$0")/../lib/client.sh"
publish_version() {
  rm -rf "$COLLECTION"; mkdir -p "$COLLECTION/sources/$2"
  head -c "$4" /dev/urandom >"$COLLECTION/sources/$2/data"; write_import_recipe "$2" "$3"
  run_publisher publish "$COLLECTION" --channel "$1" --allow-removals --wait --timeout 120 >"$WORK/publish.log" 2>&1 || fail_setup "publish: $(cat "$WORK/publish.log")"
}
start_network --operators 3
publish_version stable small 1 1000; publish_version staging large 1 1000
run_setup_command install small; run_setup_command install large --channel staging
is_control || publish_version stable small 2 1000
publish_version staging large 2 120000000
sleep 2
tc qdisc add dev lo root tbf rate 100mbit burst 256kb latency 50ms || fail_setup "tc"
hearth -q upgrade >"$WORK/upgrade.log" 2>&1 &
upgrade_pid=$!; EXTRA_PIDS+=("$upgrade_pid")
measure_staged_bytes() { du -scB1 "$HEARTH_HOME"/data/staging* 2>/dev/null | tail -1 | cut -f1; }
for _ in $(seq 1200); do [ "$(measure_staged_bytes)" -ge 60000000 ] && break; kill -0 "$upgrade_pid" 2>/dev/null || break; sleep 0.05; done
kill -9 "$upgrade_pid" || fail_setup "the upgrade ended early: $(cat "$WORK/upgrade.log")"
wait "$upgrade_pid" 2>/dev/null
staged_bytes=$(measure_staged_bytes); [ "$staged_bytes" -ge 60000000 ] || fail_setup "only $staged_bytes bytes were staged"
tc qdisc delete dev lo root
hearth -q --json upgrade >"$WORK/report.json" 2>"$WORK/upgrade.log" || fail_setup "second upgrade: $(cat "$WORK/upgrade.log")"
received_bytes=$(jq '[.sources[].byte_count] | add // 0' "$WORK/report.json")
[ "$received_bytes" -lt 90000000 ] || report_bug "the killed upgrade had verified $staged_bytes bytes, and the next one downloaded $received_bytes"
report_pass "the killed upgrade had verified $staged_bytes bytes, and the next one downloaded $received_bytes"
