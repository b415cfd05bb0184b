#!/bin/bash
# CI: skipped, it is slow
# Promise: if the archive returns to a lower version, `follow` keeps the higher one (D1, D22; docs/debian-roots.md#sources-that-keep-their-recipe).
# Trigger: the channel has a source's first security update. The second is imported but not published, and the archive then loses both.
# Expected: the channel keeps the first update.
# CONTROL=1 omits the second update.
. "$(dirname "$0")/../lib/debian_follow.sh"
# Usage: upload_update SOURCE VERSION
upload_update() { add_changelog_entry "sources/$1" "$1" "$2"; upload_source main "$1"; sign_suite main; }
start_devnet
create_archive
for name in demo other; do
  create_source $name 1.0-1 "$name\nArchitecture: any"
  upload_source main $name
done
upload_update demo 1.0-1+deb13u1
import_sources --all --rebuild changed
publish_collection
create_apt_root
update_apt_lists
install_packages demo
secured_version=$(get_installed_version demo)
if ! is_control; then
  upload_update demo 1.0-1+deb13u2
  import_sources
fi
rm archive/pool/main/demo_1.0-1+deb13u*
upload_update other 1.0-2
start_follow --all
wait_until is_offered_with_revision other 1.0-2
upload_update other 1.0-3
wait_until is_offered_with_revision other 1.0-3
hearth -q status --wait --timeout 100 >status.log 2>&1
update_apt_lists
apt-get full-upgrade -y >upgrade.log 2>&1 || report_setup_error "full-upgrade failed: $(tail -n 5 upgrade.log)"
[[ $(get_installed_version demo) == 1.0-1+deb13u* ]] ||
  report_failure "full-upgrade has replaced demo $secured_version with $(get_installed_version demo), which lacks the security update"
report_pass "demo is $(get_installed_version demo)"
