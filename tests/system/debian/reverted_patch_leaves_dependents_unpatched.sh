#!/bin/bash
# CI: skipped, it is slow
# Promise: under `follow`, dependents get the last accepted patch before the archive's binaries (D14, D17; docs/debian.md#failures).
# Trigger: a library's second patch fails, so its dependent is built with the first. The maintainer restores the first patch.
# Expected: every build of the dependent that apt is offered has the first patch.
# CONTROL=1 adds a comment to the restored patch.
. "$(dirname "$0")/../lib/debian_follow.sh"
read_program() { cat "$apt_root/usr/share/program/content"; }
upgrade_program() { apt-get update >update.log 2>&1 && apt-get install -y program >install.log 2>&1; }
has_fallback() { hearth -q info program >info.log 2>&1 && grep -q 'built with a fallback for library' info.log; }
has_no_fallback() {
  upgrade_program && [ "$(read_program)" != patched ] &&
    report_failure "apt has upgraded program from $patched_version, which has the patch, to $(get_installed_version program), which lacks it"
  hearth -q info program >info.log 2>&1 && ! grep -q fallback info.log
}
start_devnet
create_archive
create_source library 1.0-1 "library\nArchitecture: any"
create_source program 1.0-1 "program\nArchitecture: any"
sed -i '1a Build-Depends: library' sources/program/debian/control
echo 'if [ -f /usr/share/library/content ]; then cp /usr/share/library/content files/program/content; fi' >sources/program/build.sh
for name in library program; do upload_source main $name; done
sign_suite main
unpack_source archive/pool/main/library_1.0-1.dsc
echo patched >b/files/library/content
write_patch library
cp collection/patches/library.patch first.patch
import_sources --all --rebuild changed
publish_collection
create_apt_root
upgrade_program || report_setup_error "cannot install program"
patched_version=$(get_installed_version program)

echo 'exit 1' >b/build.sh
write_patch library
# Debian signs its suites again several times a day.
sign_suite main
hearth debian follow --suite main --mirror "$mirror_url" --keyring keyring.gpg --output-directory collection \
  --channel staging --interval 15 --all >follow.log 2>&1 &
follow_pid=$!
child_pids+=("$follow_pid")
wait_until has_fallback
! is_control || sed -i '1i # Restored.' first.patch
mv first.patch collection/patches/library.patch
wait_until has_no_fallback
report_pass "program $(get_installed_version program) has kept the patch"
