#!/bin/bash
# Promise: C5 (`upgrade` moves what it can), V10, docs/developers.md (a waiver applies "unless a local build of the same closure
#   needs the waived package").
# Trigger: `application` is built locally against a waived `lib`. `manual` is waived, and shares nothing with them.
#   `upgrade` runs without consent to local builds.
# Expected: `manual` moves under its waiver.
# Got: its waiver is dropped too, and it is skipped, although `upgrade manual` works.
# CONTROL=1 does not install `application`.
. "$(dirname "$0")/../lib/client.sh"
start_network
run_publisher operator --root-key "$NET/keys/operator-0.key" subscribe stable >/dev/null || fail_setup subscribe
write_release() {
  for name in lib manual; do write_synthetic_recipe $name "$1" "$UNIQUE_OUTPUT"; done
  write_synthetic_recipe application "$1" "$UNIQUE_OUTPUT" 'runtime_dependencies = ["lib"]'
  publish_collection stable; sleep 3
}
printf '[[waivers]]\nroot_key = "%s"\npackages = ["lib", "manual"]\n' "$(get_root_key operator-0)" >"$WORK/policy.toml"
init_client --policy "$WORK/policy.toml"
write_release 1
install_waived_package manual
is_control || run_setup_command install application --build-locally
write_release 2
get_version() { hearth --json list | jq -r '.[] | select(.name == "manual").version'; }
hearth upgrade; upgrade_status=$?; version=$(get_version)
run_setup_command upgrade manual
[ "$version" = 2 ] || report_bug "upgrade exited $upgrade_status and left manual at $version; 'upgrade manual' moved it to $(get_version)"
report_pass "upgrade moved manual to $version"
