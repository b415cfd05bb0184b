#!/bin/bash
# Promise: D6, a revision keeps the relations between packages ("Exact dependencies hold").
# Trigger: the archive's `successor` takes over a file of `tool`, and declares `Replaces: tool (<= 1.0-1)`. The machine has the channel's
# unpatched `tool`, as 1.0-1+~r1.
# Expected: `apt-get install successor` succeeds, as it does with the archive's identical tool 1.0-1.
# Seen: dpkg fails with "trying to overwrite".
# Cause: hearth-debian/src/control.rs, replace_version, keeps the built version only in `Provides`, which dpkg ignores for `Replaces`.
# CONTROL=1 installs the archive's `tool`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
mkdir -p trees/successor/usr/share/tool
echo successor >trees/successor/usr/share/tool/content
build_binary main successor 1 amd64 'Priority: optional' 'Replaces: tool (<= 1.0-1)'
sign_suite main
import_sources demo
publish_collection
create_apt_root
update_apt_lists
if is_control; then install_packages tool=1.0-1; else install_packages tool; fi
apt-get install -y successor >install.log 2>&1 || report_failure "apt-get install exited $?: $(grep -m1 overwrite install.log)"
report_pass "successor is installed"
