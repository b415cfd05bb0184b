#!/bin/bash
# CI: required
# Promise: D6, "Exact dependencies hold".
# Trigger: as in raised_version_breaks_new_sibling, but `tool` takes Debian's security update under its raised version first.
# Expected: `apt-get install plugin` keeps `tool`, and installs the updated `plugin`.
# Got: the archive's `plugin` breaks the raised `tool`, which apt removes.
# CONTROL=1 publishes the patch without a changelog entry.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any' 'plugin\nArchitecture: all\nBreaks: tool (<< ${source:Version}), tool (>> ${source:Version})'
echo patched >b/files/tool/content
is_control || add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
publish_without_patch
upgrade_packages
echo 'for file in files/*/content; do echo secured >$file; done' >sources/demo/build.sh
upload_security_update
upgrade_packages
update_apt_lists
apt-get install -y plugin >install.log 2>&1
[[ $(read_content tool) == secured && $(read_content plugin) == secured ]] ||
  report_failure "tool is '$(get_installed_version tool)' and plugin '$(get_installed_version plugin)': $(grep -E '^(Removing|E:)' install.log)"
report_pass "tool and plugin $(get_installed_version plugin) have the security update"
