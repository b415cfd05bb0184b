#!/bin/bash
# Promise: no removal from the archive stalls `hearth debian follow` (docs/debian-roots.md#sources-that-keep-their-recipe).
# Trigger: the channel has the only copy of a removed source, and an update of its input no longer builds a binary of its root.
# Expected: that update reaches apt, which is still offered the removed source.
# CONTROL=1 keeps the binary.
. "$(dirname "$0")/../lib/debian_follow.sh"
start_devnet
create_archive
create_source library 1.0-1 'library\nArchitecture: any' 'extra\nArchitecture: any'
create_source app 1.0-1 'app\nArchitecture: any'
sed -i '1a Build-Depends: extra' sources/app/debian/control
for name in library app; do upload_source main $name; done
sign_suite main
import_sources --all --rebuild transitive
publish_collection

add_changelog_entry sources/app app 1.0-2
upload_source main app
sign_suite main
import_sources --all
rm archive/pool/main/{app,library,extra}_*
is_control || sed -i '/^Package: extra$/,$d' sources/library/debian/control
add_changelog_entry sources/library library 1.0-2
upload_source main library
sign_suite main
start_follow --all --rebuild transitive
create_apt_root
wait_until is_offered_with_revision library 1.0-2
is_offered_with_revision app 1.0-1 || report_failure "apt is offered app $(get_offered_version app)"
report_pass "apt is offered library $(get_offered_version library) and app $(get_offered_version app)"
