#!/bin/bash
# Promise: docs/debian.md#patches, "A patch is a unified diff for `patch -p1`, such as the output of `debdiff`."
# Trigger: the patch is debdiff's output for a source of format 1.0, and changes a file that Debian's diff leaves alone. debdiff then
# prints the lines "only in patch2:" and "unchanged:", which this script writes itself.
# Expected: it is imported and applied, as with 4ae497b.
# Got: `import` fails with "it lacks the content of a file", which is false.
# CONTROL=1 leaves out those two lines.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
mkdir -p collection/patches
{
  echo 'diff -u a/debian/changelog b/debian/changelog'
  diff -u {a,b}/debian/changelog
  is_control || printf 'only in patch2:\nunchanged:\n'
  diff -u {a,b}/files/tool/content
} >collection/patches/demo.patch
run_import demo || report_failure "import failed: $(cat import.log)"
publish_collection
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" = patched ] || report_failure "tool lacks the patch"
report_pass "tool has the patch"
