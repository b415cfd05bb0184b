#!/bin/bash
# Promise: D6, "Exact dependencies hold".
# Trigger: `plugin` has Breaks: tool (<< ${source:Version}), tool (>> ${source:Version}), and debian/rules gives it an epoch. A machine
# installs `tool` as 1.0-1+local1, then the build without the patch, and then `plugin`.
# Expected: both are installed; they are from one build of 1.0-1.
# Got: `plugin` is not raised, so apt removes `tool`.
# CONTROL=1 omits the epoch.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any' 'plugin\nArchitecture: all\nBreaks: tool (<< ${source:Version}), tool (>> ${source:Version})'
is_control || sed -i 's/dpkg-gencontrol/& $$([ $$name = tool ] || echo -v1:$$(dpkg-parsechangelog -S Version))/' sources/demo/debian/rules
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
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
