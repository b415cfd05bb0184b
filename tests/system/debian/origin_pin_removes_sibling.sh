#!/bin/bash
# Promise: D6, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: a pin by `release o=Hearth` excludes the channel's builds of `tool`, which requires libdemo1 (= 1.0-1). The channel publishes
# 1.0-1+local1 of both.
# Expected: `apt-get full-upgrade` removes nothing. Seen: it removes `tool`, and `apt-get update` gives no warning.
# CONTROL=1 omits the pin.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_rebuilt_dependents.sh"
install_exact_dependent
is_control || printf 'Package: tool\nPin: release o=Hearth\nPin-Priority: -1\n' >"$apt_root/etc/apt/preferences.d/tool"
check_patch_keeps_binary tool 'libdemo1 (>= 1.0)'
