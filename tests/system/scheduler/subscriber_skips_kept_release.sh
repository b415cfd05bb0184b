#!/bin/bash
# Promises: S12 ("A subscriber builds every action of its channels"), U10.
# Trigger: while release 1 is being built, release 2 is published with --keep-previous. No node fails.
# Expected: the subscriber builds the packages of both releases within 60 s of their acceptance.
# Got: it builds only those of release 2, so a policy that names it cannot install release 1.
# CONTROL=1 leaves out release 2.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 10
hearth -q operator --root-key "$NET/keys/operator-0.key" subscribe staging >/dev/null || fail_setup "subscribe"
write_root_package "$WORK/collection" sleep
publish_version() {
  for index in $(seq 8); do write_package "$WORK/collection" "package-$index" "$1" "command = { root = \"root\", script = \"sleep 5; echo $1 >\$out/file\" }"; done
  hearth -q publish "$WORK/collection" --channel staging "${@:2}" || fail_setup "publish of version $1"
}
publish_version 1; is_control || publish_version 2 --keep-previous
hearth -q status --channel staging --release 1 --wait --timeout 90 || fail_setup "release 1 was not built"
printf 'version = 1\nbase = "default"\n[[rules]]\nname = "own"\nthreshold = 1\nroot_keys = ["%s"]\n' "$(get_operator_field 0 root_key)" >"$WORK/policy.toml"
install_packages() { hearth -q install package-{1..8} --channel staging --release 1 --policy "$WORK/policy.toml" >"$WORK/install.log" 2>&1 || { sleep 2; false; }; }
wait_until 60 install_packages; exit_status=$?
head -2 "$WORK/install.log"; get_scheduler_status 0; echo
echo "install of release 1 under a policy that names the subscriber: $([ $exit_status = 0 ] && echo succeeded || echo 'refused for 60 s')"
exit $exit_status
