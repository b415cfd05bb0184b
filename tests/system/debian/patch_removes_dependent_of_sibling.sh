#!/bin/bash
# Promise: D6, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: the installed `plugin` 1 requires libdemo1 (= 1.0-1), and the channel publishes 1.0-1+local1.
# The archive has `plugin` 2, which requires the library's sibling `extra` (= 1.0-1) instead.
# Expected: `apt-get full-upgrade` removes nothing. Seen: it removes `plugin`, and `apt-get update` gives no warning.
# CONTROL=1 lets `plugin` 2 accept later versions of `extra`.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_exact_dependents.sh"
install_exact_dependent
operator='='; is_control && operator='>='
check_patch_keeps_binary plugin "extra ($operator 1.0-1)"
