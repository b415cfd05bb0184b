#!/bin/bash
# Promise: D6, "`+~rN` is above the archive's file and below its `+b1` or `+deb13u1`."
# Trigger: no patch. Release 1 has demo 2.0-1 from a backports suite. The maintainer yanks it and returns to 1.0-1 ("delete the file
# to downgrade"). A new machine, which never had 2.0-1, installs the binary. Debian then releases 1.0-1+deb13u1.
# Expected: the machine has 1.0-1+~r2, and `apt-get upgrade` takes the security update.
# Got: the content of 1.0-1 is installed as 2.0-1+~r2. It hides the security update, and satisfies `Depends: tool (>= 2.0)`.
# CONTROL=1 leaves out release 1.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 2.0-1 'tool\nArchitecture: any'
upload_source main-backports demo
sign_suite main-backports
rm -r sources/demo
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
if ! is_control; then
  import_sources --suite main-backports demo
  publish_collection
  hearth -q yank demo 2.0-1 --channel staging --message 'imported by mistake' >/dev/null || report_setup_error "yank failed"
  rm collection/debian/packages/demo.toml
fi
import_sources demo
publish_collection
create_apt_root
update_apt_lists
install_packages tool
add_changelog_entry sources/demo demo 1.0-1+deb13u1
echo secured >sources/demo/files/tool/content
upload_source main demo
sleep 1
sign_suite main
update_apt_lists
apt-get upgrade -y >upgrade.log 2>&1
grep -q secured "$apt_root/usr/share/tool/content" ||
  report_failure "a new machine has the unpatched build of 1.0-1 as $(get_installed_version tool), and apt-get upgrade ignores 1.0-1+deb13u1"
report_pass "apt-get upgrade installed tool $(get_installed_version tool)"
