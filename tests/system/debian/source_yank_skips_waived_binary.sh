#!/bin/bash
# CI: required
# Promises: D3 and docs/debian.md, "Yank a build": "A source's name selects all of its files that have this version."
# Trigger: the unpatched source `demo` has the reproducible binary `data` and the disputed binary `tool`. Under a waiver, apt shows both as
# 1.0-1+~r1. The publisher runs `hearth yank demo 1.0-1+~r1`.
# Expected: apt does not install the channel's `tool`, or `yank` fails or names the binary that it leaves out.
# Seen: `yank` prints "Yanked demo 1.0-1+~r1", and apt installs tool 1.0-1+~r1 without a warning.
# Cause: hearth-debian/src/yank_targets.rs, VersionSearch::list_files, drops each binary that the publisher's own policy does not accept.
# CONTROL=1 makes `tool` reproducible.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
start_devnet 4
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any' 'data\nArchitecture: all'
is_control || write_irreproducible_build sources/demo
upload_source main demo
sign_suite main
import_sources demo
publish_collection --reference-operator operator-0
sleep 5
create_apt_root
set_apt_waiver operator-0
update_apt_lists
version=$(get_offered_version tool)
[ "$version" = 1.0-1+~r1 ] || report_setup_error "the channel offers tool as '$version'"
hearth yank demo "$version" --channel staging --message faulty >yank.log 2>&1 || report_pass "yank failed: $(cat yank.log)"
! grep -qw tool yank.log || report_pass "yank named the binary: $(cat yank.log)"
sleep 35
update_apt_lists
install_packages tool
[ "$(get_installed_version tool)" != "$version" ] || report_failure "apt installed tool $version after: $(cat yank.log)"
report_pass "apt installed tool $(get_installed_version tool)"
