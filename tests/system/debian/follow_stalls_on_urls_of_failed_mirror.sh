#!/bin/bash
# CI: skipped, it is slow
# Promise: each suite comes from the first mirror that has it, and `follow` publishes each change (D13; docs/debian.md#follow-the-archive).
# Trigger: the first of two mirrors serves the indexes of a security update, and fails before `follow` has downloaded its source.
# The second mirror is complete, and later gets an update of another source.
# Expected: both updates reach apt.
# CONTROL=1 makes the first mirror fail before it serves those indexes.
. "$(dirname "$0")/../lib/debian_follow.sh"
# Usage: upload_update SOURCE
upload_update() { add_changelog_entry "sources/$1" "$1" 1.0-1+deb13u1; upload_source main "$1"; sign_suite main; }
start_devnet
create_archive
for name in demo other; do
  create_source $name 1.0-1 "$name\nArchitecture: any"
  upload_source main $name
done
sign_suite main
mkdir archive/first
cp -al archive/pool archive/first/
cp -a archive/dists archive/first/
ln -s . archive/second
hearth debian follow --suite main --mirror "$mirror_url/first" --mirror "$mirror_url/second" --keyring keyring.gpg \
  --output-directory collection --channel staging --interval 1 --all >follow.log 2>&1 &
follow_pid=$!
child_pids+=("$follow_pid")
create_apt_root
wait_until is_offered_with_revision demo 1.0-1

upload_update demo
if ! is_control; then
  cp -a archive/dists archive/first/
  wait_until grep -q deb13u1 collection/debian/packages/demo.toml
fi
rm -r archive/first
upload_update other
deadline=$((SECONDS + 60))
until is_offered_with_revision demo 1.0-1+deb13u1 && is_offered_with_revision other 1.0-1+deb13u1; do
  ((SECONDS < deadline)) || report_failure "after 60 s with a complete second mirror, apt is offered demo $(get_offered_version demo)" \
    "and other $(get_offered_version other): $(grep -A1 '^warning' follow.log | tail -n 2)"
  sleep 1
done
report_pass "apt is offered demo $(get_offered_version demo) and other $(get_offered_version other)"
