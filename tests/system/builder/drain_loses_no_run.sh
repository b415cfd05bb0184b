#!/usr/bin/env bash
# CI: required
# Promise: a drain loses no run, a pause survives a restart, and a builder takes no run outside its owner's limits.
# Trigger: one of three builders, all of whose votes are needed, is drained during a run and killed. It restarts paused, then with limits.
# Expected: the package is accepted without it, and it builds the next one only once nothing restricts it.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3 --slots 1
config=$NET/nodes/builder-0/config.toml
control_builder() { hearth --json builder --config "$config" "$@"; }
has_status() { control_builder status 2>/dev/null | jq -e "$1" >/dev/null; }
expect_status() { wait_until 60 has_status "$1" || report_bug "expected $1: $(control_builder status 2>&1 | tr -d '\n')"; }
# Restarts the builder with the line $1 in place of its previous limit.
restart_builder() {
  stop_node builder 0
  sed -i -e "1i $1" -e '/^active_hours\|^idle_only/d' "$config"
  start_node builder 0
}
publish_packages() { hearth -q publish "$COLLECTION" --channel staging >"$WORK/publish.log" 2>&1 || fail_setup "publish: $(cat "$WORK/publish.log")"; }
list_markers() { compgen -G "$NET/nodes/builder-*/data/scratch/*/*/started"; }
is_building_everywhere() { [ "$(list_markers | wc -l)" = 3 ]; }

# Each build ends when this script removes its marker.
write_root_package "$COLLECTION" sleep
write_package "$COLLECTION" first 1 \
  'command = { root = "root", profile = "isolated", script = "echo >started; while [ -e started ]; do sleep 0.2; done; echo >$out/file" }'
publish_packages
wait_until 90 is_building_everywhere || fail_setup "the builds did not start: $(hearth status --channel staging)"
control_builder drain --timeout 1 >/dev/null 2>&1
[ $? = 4 ] || report_bug "a drain did not time out during a run"
list_markers | xargs rm
control_builder drain --timeout 60 >"$WORK/drain.log" 2>&1 || report_bug "drain: $(cat "$WORK/drain.log")"
stop_node builder 0
wait_until 60 has_package_status staging first installable || report_bug "the drained builder's run is lost"
control_builder status >/dev/null 2>&1
[ $? = 4 ] || report_bug "the status of a stopped builder does not exit 4"

write_package "$COLLECTION" second 1 "$DETERMINISTIC_JOB"
publish_packages
restart_builder "active_hours = '$(date -d '+2 hours' +%H:%M)-$(date -d '+3 hours' +%H:%M)'"
expect_status '.is_drained and .completed_run_count == 0'
control_builder resume >/dev/null
expect_status '(.is_paused | not) and (.restriction | contains("active_hours"))'
# A drain returns only after a scheduler has answered a later poll.
control_builder drain --timeout 60 2>/dev/null | jq -e '.completed_run_count == 0' >/dev/null || report_bug "it ran outside active_hours"
control_builder resume >/dev/null

restart_builder 'idle_only = true'
expect_status '.restriction | contains("idle_only")'
priorities=$(cat /proc/"$(get_node_pid builder 0)"/task/*/stat 2>/dev/null | sed 's/.*) //' | cut -d ' ' -f 17 | sort -u)
[ "$priorities" = 19 ] || report_bug "the threads of an idle_only builder have the priorities $priorities"

restart_builder "active_hours = '$(date -d '-1 hour' +%H:%M)-$(date -d '+2 hours' +%H:%M)'"
wait_until 60 has_package_status staging second installable || report_bug "it takes no run within active_hours"
report_pass "the drain lost no run, and the pause and the limits held"
