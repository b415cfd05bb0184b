#!/bin/bash
# CI: required
# Promise: docs/apt.md, "The policy does not cover the archive's files."
# Trigger: after `setup-apt`, `hearth` is replaced by a version without `debian apt-hook`: 4ae497b, or else `false`.
# Expected: apt installs a package of Debian's archive.
# Got: the hook fails, so apt installs nothing.
# CONTROL=1 keeps the program.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any'
write_synthetic_package other 1
publish_collection
create_apt_root
update_apt_lists
is_control || ln -sf "${HEARTH_4AE497B:-/bin/false}" "$apt_root/hearth/methods/hearth"
apt-get install -y tool >install.log 2>&1 || report_failure "apt cannot install the archive's tool: $(grep -m1 -E '^(error|E:)' install.log)"
report_pass "apt installed tool"
