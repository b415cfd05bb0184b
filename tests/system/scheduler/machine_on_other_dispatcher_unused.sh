#!/bin/bash
# Promises: S6 ("A cut link ... costs only time"), S2 ("It resumes when a capable machine polls"), B4.
# Trigger: one cut link. An operator has a large and a small machine, and the large one cannot reach one of the two
#   scheduler nodes. It polls the other. A package needs the large machine, because only three operators have one.
# Expected: the package is built within 60 s, whichever node is unreachable.
# Got: if that is the operator's home node, the large machine is online and idle but never gets a run.
# CONTROL=1 leaves out the small machine.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3 --schedulers 2
if ! is_control; then
  add_builder 0 3; sed -i 's/^slot_count = 4/slot_count = 8/' "$NET/nodes/builder-3/config.toml"
  printf '[limits]\nmemory_bytes = 1073741824\n' >>"$NET/nodes/builder-3/config.toml"; start_node builder 3
fi
cp "$NET/nodes/builder-0/config.toml" "$WORK/builder.toml"
for index in 0 1; do
  stop_node builder 0
  { cat "$WORK/builder.toml"; printf '[url_overrides]\n"%s" = "http://127.0.0.1:1"\n' "$(get_node_field scheduler $index url)"; } >"$NET/nodes/builder-0/config.toml"
  start_node builder 0; sleep 8
  write_package "$WORK/collection" large "$index" 'resources = { memory = "2 GiB" }' "$DETERMINISTIC_JOB"
  hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 && continue
  hearth status --channel staging; for node in 0 1; do get_scheduler_status $node | jq -c 'select(.is_planner)'; done
  echo "with the link from the large machine to scheduler $index cut, the package is not built within 60 s"; exit 1
done
echo "the package is built with either link cut"
