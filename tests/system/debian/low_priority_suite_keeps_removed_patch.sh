#!/bin/bash
# Promise: D8, and "If the channel has dropped that binary, it instead returns to the archive's file" in docs/apt.md.
# Trigger: the channel removes the patch of libdemo1, and drops `application`, which requires the patch's exact version.
# A suite of priority 1, such as experimental, has `application` 2.0-1.
# Expected: `application` returns to the archive's 1.0-1, and the patch is removed. Seen: the patch stays after every upgrade.
# CONTROL=1 leaves that suite empty.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_rebuilt_dependents.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
install_rebuilt_dependent
is_control || build_binary experimental application 2.0-1 amd64 'Depends: libdemo1 (>= 1.0)'
sign_suite experimental
echo "deb [signed-by=$work_directory/keyring.gpg] $mirror_url experimental main" >>"$apt_root/etc/apt/sources.list"
printf 'Package: *\nPin: release a=experimental\nPin-Priority: 1\n' >"$apt_root/etc/apt/preferences.d/experimental"
update_apt_lists
check_patch_removal
