#!/bin/bash
# CI: skipped, it is slow
# Promise: docs/debian.md#patches: "For permissions, new empty files and symlinks, write it with `git diff`."
# Trigger: the patch, from `git diff`, only makes one file executable, so it has no hunk.
# Expected: the import succeeds, and apt installs the file as executable.
# CONTROL=1 also changes the file's content.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any'
{ git init -q b && git -C b add .; } || report_setup_error "git add failed"
chmod +x b/files/tool/content
is_control && echo patched >b/files/tool/content
mkdir -p collection/patches
git -C b diff >collection/patches/demo.patch
grep -q '^new mode 100755' collection/patches/demo.patch || report_setup_error "the patch changes no mode"
run_import demo || report_failure "the import refuses the patch: $(cat import.log)"
publish_collection
create_apt_root
update_apt_lists
install_packages tool
[ -x "$apt_root/usr/share/tool/content" ] || report_failure "the installed file is not executable"
report_pass "the installed file is executable"
