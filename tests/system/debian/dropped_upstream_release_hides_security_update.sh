#!/bin/bash
# Promise: D6.
# Trigger: a machine installs a patch that names the upstream release 1.1-1. The channel drops the source.
# Expected: it takes Debian's next security update.
# Seen: the patch's version hides the update.
# CONTROL=1 names the patch 1.0-1+local1.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
if is_control; then install_and_drop_patch 1.0-1+local1; else install_and_drop_patch 1.1-1; fi
check_security_update
report_pass "tool $(get_installed_version tool) has the update"
