#!/bin/bash
# CI: required
# Promise: U9, "`--undo` withdraws it" (`hearth yank --help`: VERSION "may be the version that apt shows").
# Trigger: one maintainer yanks demo by the recipe's version, 1.0-1. Another withdraws it by the version that apt shows, 1.0-1+~r1.
# Expected: apt is offered the binary again, or `yank --undo` fails.
# Got: "Restored demo 1.0-1+~r1 on staging", exit status 0, and the binary stays yanked.
# CONTROL=1 withdraws it by the recipe's version.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'demo\nArchitecture: any'
upload_source main demo
sign_suite main
import_sources demo
publish_collection
hearth -q yank demo 1.0-1 --channel staging --message 'false alarm' >/dev/null || report_setup_error "yank failed"
version=1.0-1+~r1
! is_control || version=1.0-1
hearth yank --undo demo $version --channel staging >undo.log 2>&1 || report_pass "yank --undo failed: $(head -n 1 undo.log)"
sleep 5
create_apt_root
update_apt_lists
[ -n "$(get_offered_version demo)" ] || report_failure "after '$(cat undo.log)', apt says: $(grep -om1 'not offered.*' update.log)"
report_pass "the channel offers demo $(get_offered_version demo) again"
