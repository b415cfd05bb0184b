#!/bin/bash
# CI: skipped, it is slow
# Promise: a patch is applied completely, or a command fails (D2; docs/debian.md#patches).
# Trigger: a `git diff` only changes the mode of a file, and is saved without its final newline.
# Expected: a command refuses the patch, or the file has the new mode.
# CONTROL=1 keeps the newline.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
set_up_demo 'tool\nArchitecture: any'
chmod +x b/files/tool/content
mkdir -p collection/patches
git diff --no-index --no-prefix a b >collection/patches/demo.patch
is_control || truncate -s -1 collection/patches/demo.patch
publish_or_pass
create_apt_root
update_apt_lists
install_packages tool
[ -x "$apt_root/usr/share/tool/content" ] || report_failure "import and publish exited 0, but tool $(get_installed_version tool) lacks the patch's mode"
report_pass "tool $(get_installed_version tool) has the patch's mode"
