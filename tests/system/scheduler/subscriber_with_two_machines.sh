#!/bin/bash
# Promises: S12 ("A subscriber builds every action of its channels"), S2.
# Trigger: a subscriber has a large and a small machine. The large one is down for a few seconds, during which a package
#   that needs 64 MiB of disk is accepted.
# Expected: the subscriber builds it within 60 s of that machine's return, so that a policy that names it installs it.
# Got: the planner has dropped the action from the subscription. The install is refused with `below_policy`.
# CONTROL=1 leaves out the small machine.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
name=$(get_operator_field 4 name); export HEARTH_ROOT_KEY=$NET/keys/operator-4.key
hearth -q operator subscribe staging >/dev/null || fail_setup "subscribe"
machine_count=4
if ! is_control; then
  machine_count=5; directory=$NET/nodes/builder-5; mkdir "$directory"
  hearth -q key generate "$directory/node.key" >/dev/null || fail_setup "key generate"
  hearth -q operator delegate "$(hearth key show "$directory/node.key")" >/dev/null || fail_setup "delegate"
  { sed 's/builder-4/builder-5/' "$NET/nodes/builder-4/config.toml"; printf '[limits]\ndisk_bytes = 4194304\n'; } >"$directory/config.toml"
  start_node builder 5; sleep 3
fi
has_machine_count() { [ "$(get_scheduler_status 0 | jq .online_machine_count)" = "$1" ]; }
stop_node builder 4; sleep 4; wait_until 20 has_machine_count $machine_count || fail_setup "expected $machine_count online machines"
write_root_package "$WORK/collection" head
write_package "$WORK/collection" large 1 'resources = { disk = "64 MiB" }' 'command = { root = "root", script = "head -c 20000000 /dev/zero >$out/file" }'
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 || fail_setup "the package was not built"
sleep 5; start_node builder 4
printf 'version = 1\nbase = "default"\n[[rules]]\nname = "own"\nthreshold = 1\nroot_keys = ["%s"]\n' "$(get_operator_field 4 root_key)" >"$WORK/policy.toml"
install_package() { hearth -q install large --channel staging --policy "$WORK/policy.toml" >"$WORK/install.log" 2>&1; }
wait_until 60 install_package; exit_status=$?
cat "$WORK/install.log"; get_scheduler_status 0; echo
echo "install under a policy that names subscriber $name: $([ $exit_status = 0 ] && echo succeeded || echo 'refused for 60 s')"
exit $exit_status
