#!/bin/bash
# CI: required
# Promise: D6 (the channel's unpatched file is below the archive's `+deb13u1`).
# Trigger: a machine installs a patch as 1.0-1+local1, and then the build without it. Debian releases two security updates, and the
# maintainer imports the second with another patch. The method runs as _apt.
# Expected: `apt-get upgrade` takes each of them.
# Got: the machine keeps the unpatched, vulnerable content as 1.0-1+local1+~r2.
# CONTROL=1 publishes the patch without a changelog entry.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
# The method may read the archive's lists before the same update has replaced them.
expect_upgrade() {
  update_apt_lists
  update_apt_lists
  apt-get upgrade -y >upgrade.log 2>&1
  [ "$(cat "$apt_root/usr/share/tool/content")" = "$1" ] ||
    report_failure "tool $(get_installed_version tool) lacks the content '$1': $(grep -h '^[EW]:' update.log upgrade.log)"
  update_apt_lists
  ! apt-get -s upgrade | grep ^Inst || report_failure "the upgrade to the content '$1' is offered again"
}
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo patched >b/files/tool/content
is_control || add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources demo
publish_collection
create_apt_root
sed -i '/Sandbox::User/d' "$APT_CONFIG"
update_apt_lists
install_packages tool
rm collection/patches/demo.patch
import_sources
publish_collection
expect_upgrade original
for number in 1 2; do
  add_changelog_entry sources/demo demo "1.0-1+deb13u$number"
  echo "echo secured-$number >files/tool/content" >sources/demo/build.sh
  upload_source main demo
  sleep 1
  sign_suite main
  expect_upgrade "secured-$number"
done
unpack_source archive/pool/main/demo_1.0-1+deb13u2.dsc
echo 'echo patched >files/tool/content' >b/build.sh
write_patch demo
import_sources
publish_collection
expect_upgrade patched
report_pass "tool took each update, and is $(get_installed_version tool)"
