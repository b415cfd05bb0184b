#!/bin/bash
# CI: required
# Promises: B1 and D3 ("`install` rechecks policy, yanks and every byte"). docs/debian.md: "the hook checks the policy and the yanks
# before dpkg starts".
# Trigger: under a waiver for one operator, apt downloads a disputed .deb in advance, as apt-daily does. The administrator replaces the
# waiver with one for a second operator, and runs `apt-get install`.
# Expected: apt installs the second operator's variant, or refuses.
# Seen: apt installs the first operator's variant, which the policy does not permit.
# Cause: hearth-debian/src/method/hook.rs, check_apt_files, discards the blob that find_blob_to_install returns, and does not compare
# it with that of the cached build.
# CONTROL=1 empties apt's cache before the install.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
operator_count=4
set_up_demo 'tool\nArchitecture: any'
write_irreproducible_build b
publish_patch
sleep 5
# A dispute can be bound before every operator has built a variant.
operators=()
for operator in operator-{0..3}; do
  create_apt_root "probe-$operator"
  set_apt_waiver $operator
  update_apt_lists
  [ -z "$(get_offered_version tool)" ] || operators+=("$operator")
done
[ ${#operators[@]} -ge 2 ] || report_setup_error "only ${#operators[@]} operators have a variant"
create_apt_root
set_apt_waiver "${operators[0]}"
update_apt_lists
install_packages --download-only tool
old_variant=$(dpkg-deb --fsys-tarfile "$apt_root"/var/cache/apt/archives/tool_*.deb | tar -xO ./usr/share/tool/duration) ||
  report_setup_error "apt did not download a waived variant"
set_apt_waiver "${operators[1]}"
! is_control || apt-get clean
apt-get install -y tool >install.log 2>&1
exit_status=$?
[ "$(cat "$apt_root/usr/share/tool/duration" 2>/dev/null)" != "$old_variant" ] ||
  report_failure "apt-get install exited $exit_status and installed ${operators[0]}'s variant under a policy that waives only ${operators[1]}"
report_pass "apt-get install exited $exit_status without ${operators[0]}'s variant"
