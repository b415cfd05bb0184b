#!/bin/bash
# Promises: S10 ("After 12 runs with other bytes it shows as `lost`"), U3.
# Trigger: an application needs the output `library:data` at run time. That output holds the time of its build, and every
#   mirror and builder loses its copy.
# Expected: `status` reports the lost output within 150 s, and `status --wait` ends.
# Got: it shows only "accepted but not served by a mirror", whose documented next step is `status --wait`. That never ends.
# CONTROL=1 puts the time in `out`.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
write_root_package "$WORK/collection" mkdir date
path=share/file output=data; is_control && path=file output=out
change_time=$(($(date +%s) + 25))
write_package "$WORK/collection" library 1 'outputs = { data = ["share"] }' \
  "command = { root = \"root\", profile = \"isolated\", script = \"mkdir \$out/share; echo 1 >\$out/file; echo 1 >\$out/share/file; echo \$((\$(date +%s) / $change_time)) >\$out/$path\" }"
write_package "$WORK/collection" application 1 'runtime_dependencies = ["library", "library:data"]' "$DETERMINISTIC_JOB"
hearth -q publish "$WORK/collection" --channel staging --wait --strict --timeout 20 || fail_setup "the release was not built"
while [ "$(date +%s)" -le "$change_time" ]; do sleep 1; done
blob_prefix=$(cat "$NET"/nodes/builder-*/node.log | grep 'package=library ' | grep -oP "\"$output\"\), BlobRef \{ id: BlobId\(\K\w+" | head -1)
[ -n "$blob_prefix" ] || fail_setup "no builder has logged the blob id of $output"
nodes=(mirror-{0..2} builder-{0..4})
for node in "${nodes[@]}"; do stop_node "${node%-*}" "${node#*-}"; find "$NET/nodes/$node/data" -name "$blob_prefix*" -prune -exec rm -rf {} +; done
for node in "${nodes[@]}"; do start_node "${node%-*}" "${node#*-}"; done
SECONDS=0; hearth -q status --channel staging --wait --timeout 150 >/dev/null; exit_status=$? duration=$SECONDS
hearth status --channel staging
lost_count=$(hearth --json status --channel staging | jq '.lost | length')
echo "status --wait: exit status $exit_status after $duration s; status lists $lost_count lost packages"
[ "$exit_status" = 0 ] && [ "$lost_count" -gt 0 ] || exit 1
