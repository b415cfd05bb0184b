#!/bin/bash
# CI: skipped, it is slow
# Promise: under `follow`, no dependent keeps a yanked patch (docs/debian.md#failures).
# Trigger: a program embeds a file of a patched library. The maintainer yanks the library's patch, and later undoes that.
# Expected: apt gets a program without the patch, and then one with it.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
has_content() { apt-get update >update.log 2>&1 && apt-get install -y program >install.log 2>&1 && grep -qx "$1" "$apt_root/usr/share/program/content"; }
start_devnet
create_archive
for name in library program; do create_source $name 1.0-1 "$name\nArchitecture: any"; done
sed -i '1a Build-Depends: library' sources/program/debian/control
echo 'if [ -d /usr/share/library ]; then cp /usr/share/library/content files/program/; fi' >sources/program/build.sh
for name in library program; do upload_source main $name; done
sign_suite main
unpack_source archive/pool/main/library_1.0-1.dsc
echo faulty >b/files/library/content
write_patch library
start_follow --all
create_apt_root
wait_until has_content faulty
version=$(get_offered_version library)
hearth yank library "$version" --channel staging --message faulty >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
wait_until has_content original
hearth yank library "$version" --channel staging --undo >yank.log 2>&1 || report_setup_error "the undo failed: $(cat yank.log)"
wait_until has_content faulty
report_pass "the program has followed the yank and its undo"
