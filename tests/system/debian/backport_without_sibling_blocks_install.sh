#!/bin/bash
# CI: skipped, it is slow
# Promise: a binary that the channel does not offer can still be installed from the archive (D6).
# Trigger: the channel has a backport whose `tool` does not reproduce. The archive's `tool` requires the archive's exact library.
# Expected: `apt-get install tool` succeeds on a new machine.
# CONTROL=1 builds `tool` reproducibly.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
operator_count=4 set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
add_changelog_entry sources/demo demo 2.0-1~bpo1
is_control || write_irreproducible_build sources/demo
upload_source main-backports demo
sign_suite main-backports
import_sources --suite main-backports demo/main-backports
publish_collection
create_apt_root
update_apt_lists
apt-get install -y tool >install.log 2>&1 || report_failure "apt cannot install tool: $(tail -n 3 install.log)"
report_pass "apt has installed tool $(get_installed_version tool)"
