#!/bin/bash
# CI: required
# Promises: B1 and D3 ("`install` rechecks policy, yanks and every byte").
# Trigger: a machine on staging downloads the faulty tool 1.0-1+~r2, which is then yanked there. The machine moves to stable, whose
# release 2 has a correct build of the same size. It runs `apt-get update` and `apt-get install tool`.
# Expected: apt installs stable's build, or the hook refuses the cached file.
# Seen: apt installs staging's yanked file, which stable never had and whose hash differs from that in the index.
# Cause: apt reuses a cached file of equal name and size, each channel counts its own revisions, and hearth-debian/src/method/hook.rs,
# check_apt_files, identifies a file with a revision by its name alone.
# CONTROL=1 empties apt's cache after the change of channel.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
# Without compression, the two builds have the same size with every version of xz.
sed -i 's/dpkg-deb /dpkg-deb -Znone /' sources/demo/debian/rules
upload_source main demo
sign_suite main
import_sources demo
publish_collection
# A devnet starts with one release on stable.
hearth -q promote staging stable >promote.log 2>&1 || report_setup_error "promote failed: $(cat promote.log)"
unpack_source archive/pool/main/demo_1.0-1.dsc
echo faulty >b/files/tool/content
publish_patch
create_apt_root
update_apt_lists
install_packages --download-only tool
yank_version tool 1.0-1+~r2
hearth -q --home "$apt_root/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --channel stable >/dev/null || report_setup_error "setup-apt failed"
! is_control || apt-get clean
update_apt_lists
[ "$(get_offered_version tool)" ] || report_setup_error "stable offers no tool"
apt-get install -y tool >install.log 2>&1
exit_status=$?
! grep -qs faulty "$apt_root/usr/share/tool/content" ||
  report_failure "on stable, apt-get install exited $exit_status and installed staging's yanked file as $(get_installed_version tool)"
report_pass "apt-get install exited $exit_status without staging's file"
