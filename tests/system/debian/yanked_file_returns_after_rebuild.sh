#!/bin/bash
# Promises: D3, D4, U9 (docs/apt.md#yank-a-build: the yank of an unpatched binary covers "that file").
# Trigger: `data` 1.0-1+~r1 (Architecture: all) is yanked. Debian then makes a binary-only rebuild (+b1) of its sibling, and the
# maintainer imports and publishes again. The file of `data` is bit-identical.
# Expected: the yank holds until `yank --undo`.
# Got: the channel offers data 1.0-1+~r1 again, and apt installs it without a warning.
# CONTROL=1 leaves out the binary-only rebuild.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any' 'data\nArchitecture: all'
upload_source main demo
sign_suite main
import_sources demo
publish_collection
create_apt_root
update_apt_lists
version=$(get_offered_version data)
hearth yank data "$version" --channel staging --message 'deletes files' >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
sleep 5
update_apt_lists
[ -z "$(get_offered_version data)" ] || report_setup_error "the yank had no effect"
is_control || build_binary main tool 1.0-1+b1 amd64 'Source: demo (1.0-1)'
sign_suite main
import_sources
publish_collection
update_apt_lists
! apt-get install -y "data=$version" >install.log 2>&1 ||
  report_failure "after '$(cat yank.log)' and a re-import, apt installed data $(get_installed_version data) from the channel"
report_pass "apt cannot install the yanked data $version"
