#!/bin/bash
# CI: required
# Promise: docs/apt.md, "The policy does not cover the archive's files."
# Trigger: settings.toml in the method's HOME has a mistake. The machine installs a package that only Debian's archive has.
# Expected: apt installs it, as with 4ae497b.
# Got: the hook fails, so apt installs nothing from any source, security updates included.
# CONTROL=1 leaves the settings alone.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any'
build_binary main editor 1 amd64
sign_suite main
publish_without_patch
create_apt_root
update_apt_lists
is_control || echo 'polcy = "default"' >>"$apt_root/hearth/config/settings.toml"
apt-get install -y editor >install.log 2>&1 || report_failure "apt cannot install the archive's editor: $(grep -m1 ^error install.log)"
report_pass "apt installed editor"
