#!/bin/bash
# Promise: D6, "Exact dependencies hold".
# Trigger: `plugin` has Breaks: tool (<< ${source:Version}), tool (>> ${source:Version}). A machine installs only `tool`, as
# 1.0-1+local1, and then the build without the patch. It runs `apt-get install plugin`.
# Expected: both are installed; they are from one build of 1.0-1.
# Got: only `tool` is raised, to above the bound in `plugin`, so apt removes `tool` and its dependents.
# CONTROL=1 publishes the patch without a changelog entry.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any' 'plugin\nArchitecture: all\nBreaks: tool (<< ${source:Version}), tool (>> ${source:Version})'
echo patched >b/files/tool/content
is_control || add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
publish_without_patch
upgrade_packages
update_apt_lists
apt-get install -y plugin >install.log 2>&1
[[ $(get_installed_version tool) && $(get_installed_version plugin) ]] ||
  report_failure "the channel offers tool $(get_offered_version tool) and plugin $(get_offered_version plugin): $(grep -E '^(Removing|E:)' install.log)"
report_pass "tool and plugin are installed"
