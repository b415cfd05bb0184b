#!/bin/bash
# CI: required
# Promise: D4, for a disputed .deb "apt gets the newest earlier accepted build".
# Trigger: `tool` depends on libdemo1 (= ${binary:Version}). Release 1 has a fix, and both are accepted. In release 2 `tool` is
# disputed, and in release 3 libdemo1 is. A machine runs `apt-get update` twice.
# Expected: both updates offer the pair of release 1.
# Got: the second offers only libdemo1, of release 2, so apt cannot install `tool` even from the archive.
# CONTROL=1 updates once.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
operator_count=4
set_up_demo 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})' 'libdemo1\nArchitecture: any'
echo fixed >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
sequence=2
for name in tool libdemo1; do
  echo "perl -MTime::HiRes -e 'print Time::HiRes::clock_gettime(1)' >files/$name/duration" >b/build.sh
  add_changelog_entry b demo "1.0-1+local$((sequence++))"
  publish_patch
done
create_apt_root
update_apt_lists
first_version=$(get_offered_version tool)
is_control || update_apt_lists
apt-get install -y tool >install.log 2>&1
[ "$(read_content tool)" = fixed ] ||
  report_failure "the first update offered tool '$first_version' and the second '$(get_offered_version tool)': $(grep -E 'Depends|^E:' install.log)"
report_pass "tool $(get_installed_version tool) has the fix"
