#!/bin/bash
# CI: skipped, it is slow
# Promise: while a patch fails, `follow` builds the dependents with the last accepted patch (D14; docs/debian.md#failures).
# Trigger: a library's first patch is replaced with a second, which is accepted. Before the next poll, the maintainer writes a third, which fails.
# Expected: the dependent keeps the second patch.
# CONTROL=1 writes the third patch two polls later.
. "$(dirname "$0")/../lib/debian_follow.sh"
interval_seconds=12
read_program() { cat "$apt_root/usr/share/program/content"; }
has_content() { apt-get update >update.log 2>&1 && apt-get install -y program >install.log 2>&1 && [ "$(read_program)" = "$1" ]; }
has_fallback() { hearth -q info program 2>&1 | grep -q 'built with a fallback for library'; }
# Usage: patch_library CONTENT
patch_library() {
  echo "$1" >b/files/library/content
  diff -ruNa a b >library.patch
  mkdir -p collection/patches
  mv library.patch collection/patches/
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
patch_library first
import_sources --all --rebuild changed
publish_collection
create_apt_root
hearth debian follow --suite main --mirror "$mirror_url" --keyring keyring.gpg --output-directory collection \
  --channel staging --interval $interval_seconds --all >follow.log 2>&1 &
follow_pid=$!
child_pids+=("$follow_pid")
wait_until has_content first

patch_library second
wait_until has_content second
second_version=$(get_installed_version program)
is_control && sleep $((2 * interval_seconds))
echo 'exit 1' >b/build.sh
patch_library third
wait_until has_fallback
hearth -q status --wait --timeout 100 >status.log 2>&1
has_content second ||
  report_failure "apt has upgraded program from $second_version, with the last accepted patch, to $(get_installed_version program), with the $(read_program) patch"
report_pass "program $(get_installed_version program) has the second patch"
