#!/bin/bash
# CI: required
# Promise: D6, a revision keeps the relations between packages.
# Trigger: the channel's `successor` takes over a file of the channel's `tool`, and declares `Replaces: tool (= 1.0-1)`.
# Expected: `apt-get install successor` succeeds, and no upgrade remains.
# Seen: dpkg fails with "trying to overwrite".
# CONTROL=1 installs the archive's `tool`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
set_up_demo 'tool\nArchitecture: any'
create_source successor 1.0-1 'successor\nArchitecture: any\nReplaces: tool (= 1.0-1)'
sed -i 's|cp -a files/$$name debian/tmp/$$name/usr/share/|&tool|' sources/successor/debian/rules
upload_source main successor
sign_suite main
import_sources demo successor
publish_collection
create_apt_root
update_apt_lists
if is_control; then install_packages tool=1.0-1; else install_packages tool; fi
apt-get install -y successor >install.log 2>&1 || report_failure "apt-get install exited $?: $(grep -m1 -E 'overwrite|error' install.log)"
update_apt_lists
is_control || ! apt-get -s upgrade | grep ^Inst || report_failure "successor is offered again"
report_pass "successor is $(get_installed_version successor)"
