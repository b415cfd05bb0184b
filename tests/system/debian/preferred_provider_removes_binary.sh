#!/bin/bash
# Promise: D6, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: the patch needs `plugin` 2, which requires a virtual package. Of its two providers, the one that apt prefers is not the first
# by name, and conflicts with the installed `other`.
# Expected: `apt-get full-upgrade` removes nothing. Seen: it removes `other`, and `apt-get update` gives no warning.
# CONTROL=1 omits the first provider.
# CI: required
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_rebuilt_dependents.sh"
install_exact_dependent
build_binary main other 1 amd64
is_control || build_binary main mailer-a 1 amd64 'Provides: mail-transport-agent' 'Priority: optional'
build_binary main mailer-z 1 amd64 'Provides: mail-transport-agent' 'Priority: important' 'Conflicts: other'
sleep 1
sign_suite main
update_apt_lists
install_packages other
check_patch_keeps_binary other 'libdemo1 (= 1.0-1+local1), mail-transport-agent'
