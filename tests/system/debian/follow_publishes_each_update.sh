#!/bin/bash
# CI: required
# Promise: `hearth debian follow` brings an update of the archive to apt with no person (docs/debian.md).
# Trigger: the mirror fails. Then the archive updates a library and the base layer, while another source is only half built.
# Expected: apt is offered the new library. Its dependent and the half-built source keep their recipes and their builds.
# CONTROL=1 omits the failure and the half-built source.
. "$(dirname "$0")/../lib/debian_follow.sh"
unset HEARTH_ALLOW_REMOVALS
start_devnet
create_archive
for name in library app late; do create_source $name 1.0-1 "$name\nArchitecture: any"; done
build_binary main tool 1 amd64
sed -i '1a Build-Depends: library' sources/app/debian/control
# The update replaces this pinned binary, which needs no consent.
sed -i '1a Build-Depends: tool' sources/library/debian/control
for name in library app late; do upload_source main $name; done
sign_suite main
start_follow --all
create_apt_root
wait_until is_offered app 1.0-1+~r1
cat collection/debian/packages/{app,late}.toml >old-recipes

if ! is_control; then
  rm archive/dists/main/InRelease
  wait_until grep -q 'InRelease.*retrying' follow.log
  add_changelog_entry sources/late late 1.0-2
  upload_source main late
  rm archive/pool/main/late_1.0-2_amd64.deb
fi
build_binary main debhelper 2 amd64
build_binary main tool 2 amd64
add_changelog_entry sources/library library 1.0-2
upload_source main library
sign_suite main
wait_until is_offered_with_revision library 1.0-2
cat collection/debian/packages/{app,late}.toml | cmp -s - old-recipes || report_failure "the recipe of an unchanged source has changed"
for name in app late; do wait_until is_offered $name 1.0-1+~r1; done
report_pass "apt is offered library $(get_offered_version library), and the first builds of app and late"
