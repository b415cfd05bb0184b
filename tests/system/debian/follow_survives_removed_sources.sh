#!/bin/bash
# CI: required
# Promise: no removal from the archive stalls `hearth debian follow` (docs/debian.md).
# Trigger: the archive removes a patched source, a dependent of a patched library whose patch is then removed, a source whose
# update was imported but not published, and a source that was never published.
# Expected: a later update reaches apt, and the channel keeps each source that it had, with its test suite.
# CONTROL=1 removes nothing from the archive.
. "$(dirname "$0")/../lib/debian_follow.sh"
unset HEARTH_ALLOW_REMOVALS
start_devnet
create_archive
names=(library app patched updated other)
for name in "${names[@]}" new; do create_source "$name" 1.0-1 "$name\nArchitecture: any"; done
sed -i '1a Build-Depends: library' sources/app/debian/control
for name in "${names[@]}"; do upload_source main "$name"; done
sign_suite main
for name in library patched updated; do
  unpack_source archive/pool/main/"$name"_1.0-1.dsc
  echo changed >"b/files/$name/content"
  write_patch $name
done
import_sources --all --rebuild changed
publish_collection

add_changelog_entry sources/updated updated 1.0-2
for name in updated new; do upload_source main $name; done
sign_suite main
import_sources --all
is_control || rm archive/pool/main/{app,patched,updated,new}_*
rm collection/patches/library.patch
add_changelog_entry sources/other other 1.0-2
upload_source main other
sign_suite main
start_follow --all
create_apt_root
wait_until is_offered_with_revision other 1.0-2
hearth -q status --wait --timeout 200 >status.log 2>&1 || report_failure "the release is not finished: $(cat status.log)"
for name in app patched updated updated_promotion_check; do
  [ "$(hearth -q --json status $name | jq -r .package.status)" = installable ] || report_failure "$name is not installable"
done
report_pass "apt is offered other $(get_offered_version other), and the channel has kept the removed sources"
