#!/bin/bash
# Promise: D6, and docs/apt.md#versions-that-a-patch-has-set.
# Trigger: two machines have the patch 1.0-1+local1 from c4c34014, an exact sibling, and a dependent of another source that requires
# that version. While the channel is unreachable, Debian releases 1.0-1+deb13u1, which the first machine takes. The channel then
# publishes the patch again. Debian releases 1.0-1+deb13u2.
# Expected: one `apt-get update` and one `apt-get upgrade` install each change and remove nothing, and no patch's version remains.
# CONTROL=1 keeps the channel reachable.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"

# Usage: check_upgrade MACHINE LIBRARY_FILES LIBRARY_VERSION
check_upgrade() {
  local actual
  apt_root=$work_directory/$1 APT_CONFIG=$work_directory/$1/apt.conf
  apt-get update -o Acquire::Retries=0 >update.log 2>&1
  apt-get upgrade -y >upgrade.log 2>&1 || report_failure "$1: apt-get upgrade failed: $(tail -n 3 upgrade.log)"
  cat update.log upgrade.log
  actual="$(cat "$apt_root"/usr/share/libdemo1/* | xargs) $(get_installed_version libdemo1) $(get_installed_version tool)"
  [ "$actual" = "$2 $3 $3" ] || report_failure "$1: expected '$2 $3 $3', got '$actual'"
  apt-get check >check.log 2>&1 || report_failure "$1: a dependency is broken: $(cat check.log)"
  [ -n "$(get_installed_version application)" ] || report_failure "$1: apt removed application"
  apt-get update -o Acquire::Retries=0 >update.log 2>&1
  ! apt-get -s full-upgrade | grep -E '^(Inst (libdemo1|tool|application)|Remv)' || report_failure "$1: a second upgrade is not empty"
}
# Usage: upload_update NUMBER
upload_update() {
  echo "echo secured-$1 >files/libdemo1/fix" >sources/demo/debian/fix.sh
  add_changelog_entry sources/demo demo "1.0-1+deb13u$1"
  upload_source main demo
  sleep 1
  sign_suite main
}
set_up_client() { hearth -q --home "$work_directory/first/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --channel staging --force "$@" >/dev/null; }

set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
sed -i 's|build\.sh|debian/fix.sh|g' sources/demo/debian/rules
create_source application 1.0-1 'application\nArchitecture: any\nDepends: ${shlibs:Depends}'
sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
echo 'echo "shlibs:Depends=libdemo1 (>= $(dpkg-query -W -f "\${Version}" libdemo1 || echo 1.0-1))" >debian/substvars' >sources/application/build.sh
upload_source main application
sign_suite main
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources demo application
publish_collection
for machine in first second; do
  create_apt_root $machine
  update_apt_lists
  install_packages tool application
  [ "$(get_installed_version libdemo1)" = 1.0-1+local1 ] || report_setup_error "libdemo1 is $(get_installed_version libdemo1)"
done

mkdir empty
is_control || APT_CONFIG=$work_directory/first/apt.conf set_up_client --no-mirrors --source "$work_directory/empty"
upload_update 1
check_upgrade first 'original secured-1' 1.0-1+deb13u1+~r0
APT_CONFIG=$work_directory/first/apt.conf set_up_client

write_patch demo
run_import || report_setup_error "import failed: $(cat import.log)"
publish_collection
for machine in first second; do check_upgrade $machine 'patched secured-1' 1.0-1+deb13u1+~r2; done
upload_update 2
for machine in first second; do check_upgrade $machine 'original secured-2' 1.0-1+deb13u2; done
report_pass "both machines took the patch and each security update"
