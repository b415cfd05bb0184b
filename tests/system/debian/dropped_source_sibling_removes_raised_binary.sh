#!/bin/bash
# Promise: D6, "Exact dependencies hold".
# Trigger: `plugin` has Breaks: tool (<< ${source:Version}), tool (>> ${source:Version}). A machine installs `tool` as 1.0-1+local1,
# and then the build without the patch. The maintainer drops the source from the channel. The machine installs `plugin`.
# Expected: both are installed; they are builds of 1.0-1.
# Got: the archive's `plugin` breaks the raised `tool`, which apt removes.
# CONTROL=1 keeps the source in the channel.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any' 'plugin\nArchitecture: all\nBreaks: tool (<< ${source:Version}), tool (>> ${source:Version})'
create_source other 1.0-1 'other\nArchitecture: any'
upload_source main other
sign_suite main
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
publish_without_patch
upgrade_packages
is_control || rm collection/debian/packages/demo.toml
import_sources other
publish_collection
upgrade_packages
apt-get install -y plugin >install.log 2>&1
[[ $(get_installed_version tool) && $(get_installed_version plugin) ]] || report_failure "$(grep -E '^(Removing|E:)' install.log)"
report_pass "tool and plugin are installed"
