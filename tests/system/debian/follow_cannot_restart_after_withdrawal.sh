#!/bin/bash
# CI: skipped, it is slow
# Promise: if the archive returns to a lower version, `follow` keeps the higher one and publishes each later change (D13, D22; docs/debian-roots.md).
# Trigger: the archive withdraws an update of a library, and `follow` continues. It is then restarted with the same arguments, as after a reboot.
# Expected: the next security update reaches apt.
# CONTROL=1 omits the restart.
. "$(dirname "$0")/../lib/debian_follow.sh"
# Usage: upload_update SOURCE VERSION
upload_update() { add_changelog_entry "sources/$1" "$1" "$2"; upload_source main "$1"; sign_suite main; }
start_devnet
create_archive
for name in library first second; do create_source $name 1.0-1 "$name\nArchitecture: any"; done
sed -i '1a Build-Depends: library' sources/{first,second}/debian/control
for name in library first second; do upload_source main $name; done
upload_update library 1.0-1+deb13u1
mkdir first && ln -s "${first_program:-$(command -v hearth)}" first/hearth
PATH=$PWD/first:$PATH start_follow --all
create_apt_root
wait_until is_offered_with_revision first 1.0-1

rm archive/pool/main/library_1.0-1+deb13u1*
upload_update second 1.0-1+deb13u1
wait_until is_offered_with_revision second 1.0-1+deb13u1
if ! is_control; then
  kill "$follow_pid"
  wait "$follow_pid"
  start_follow --all
fi
upload_update second 1.0-1+deb13u2
wait_until is_offered_with_revision second 1.0-1+deb13u2
report_pass "apt is offered second $(get_offered_version second)"
