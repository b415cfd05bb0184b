#!/bin/bash
# Promise: D6, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: apt's preferences pin the installed version of the channel's `tool`, which requires libdemo1 (= 1.0-1).
# The channel publishes 1.0-1+local1 of both.
# Expected: `apt-get full-upgrade` removes nothing. Seen: it removes `tool`, and `apt-get update` gives no warning.
# CONTROL=1 omits the pin.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_rebuilt_dependents.sh"
install_exact_dependent
is_control ||
  printf 'Package: tool\nPin: version %s\nPin-Priority: 1001\n' "$(get_installed_version tool)" >"$apt_root/etc/apt/preferences.d/tool"
check_patch_keeps_binary tool 'libdemo1 (>= 1.0)'
