#!/bin/bash
# Promise: S12 ("The release's reference operator builds both levels of each dispute").
# Trigger: 10 packages end as local builds. The maintainer then publishes them again with --reference-operator, so that
#   users can waive those builds. No node fails.
# Expected: that operator builds all 10 within 60 s, and a policy with a waiver for it installs them.
# Got: it builds none that it was not drawn for, and the install asks for local builds.
# CONTROL=1 names the operator in the first release.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 30 --slots 1
name=$(get_operator_field 0 name); packages=()
for index in $(seq 10); do packages+=("random-$index"); write_package "$WORK/collection" "random-$index" 1 'skip_serial = true' "$UNIQUE_JOB"; done
is_control || hearth -q publish "$WORK/collection" --channel staging --wait --timeout 90 || fail_setup "release 1 was not built"
hearth -q publish "$WORK/collection" --channel staging --reference-operator "$name" --wait --timeout 90 || fail_setup "the release was not built"
printf 'version = 1\nbase = "default"\n[[waivers]]\nroot_key = "%s"\n' "$(get_operator_field 0 root_key)" >"$WORK/policy.toml"
install_packages() { hearth -q install "${packages[@]}" --channel staging --policy "$WORK/policy.toml" </dev/null >"$WORK/install.log" 2>&1 || { sleep 2; false; }; }
wait_until 60 install_packages; exit_status=$?
tail -3 "$WORK/install.log"; get_scheduler_status 0; echo
echo "install with a waiver for the reference operator $name: $([ $exit_status = 0 ] && echo succeeded || echo 'refused for 60 s')"
exit $exit_status
