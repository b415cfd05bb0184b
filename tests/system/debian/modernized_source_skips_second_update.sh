#!/bin/bash
# CI: skipped, it is slow
# Promise: Debian's next update outranks every revision, and `apt update` warns of the missing patch (D23; docs/apt.md#versions).
# Trigger: `apt modernize-sources` of Debian 13 has replaced 00-hearth.list with 00-hearth.sources, as this script does.
# The archive then gets an update of a patched binary, and one that a revision hides.
# Expected: one `apt-get update` warns of the patch, and `apt-get full-upgrade` installs both updates.
# CONTROL=1 keeps 00-hearth.list.
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any'
create_source native 1.2 'native\nArchitecture: any'
echo '3.0 (native)' >sources/native/debian/source/format
upload_source main native
sign_suite main
import_sources native
echo patched >b/files/tool/content
publish_patch
create_apt_root
if ! is_control; then
  path=$apt_root/etc/apt/sources.list.d/00-hearth
  mv "$path.list" "$path.list.bak"
  printf 'Types: deb\nURIs: hearth:%s/\nSuites: staging/\nComponents: \nSigned-By: \nTrusted: yes\n' "$apt_root/hearth" >"$path.sources"
fi
update_apt_lists
install_packages tool native
add_changelog_entry sources/native native 1.2a
upload_source main native
upload_security_update
# The method and the archive's download race, so the archive answers late.
kill -STOP "${child_pids[0]}"
(sleep 8; kill -CONT "${child_pids[0]}") &
update_apt_lists
apt-get full-upgrade -y >upgrade.log 2>&1 || report_setup_error "full-upgrade failed: $(tail -n 5 upgrade.log)"
warning_count=$(grep -c '^W:.*replaces the patched tool' update.log)
result="tool $(get_installed_version tool) after $warning_count warnings of its patch, and native $(get_installed_version native) while the archive has 1.2a"
((warning_count > 0)) && [[ $(get_installed_version native) == 1.2a* ]] || report_failure "$result"
report_pass "$result"
