#!/bin/bash
# Promise: D6, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: the installed `plugin` 1 requires libdemo1 (= 1.0-1), and the channel publishes 1.0-1+local1.
# The archive has a compatible `plugin` 2, but apt's preferences pin version 1.
# Expected: `apt-get full-upgrade` removes nothing. Seen: it removes `plugin`, and `apt-get update` gives no warning.
# CONTROL=1 omits the pin.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_exact_dependents.sh"
install_exact_dependent
is_control || printf 'Package: plugin\nPin: version 1\nPin-Priority: 1001\n' >"$apt_root/etc/apt/preferences.d/plugin"
check_patch_keeps_binary plugin 'libdemo1 (>= 1.0)'
