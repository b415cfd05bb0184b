#!/bin/bash
# Promise: C7 and docs/developers.md ("upgrades reuse it until its recipe or inputs change"), C6.
# Trigger: `tool` is local, and needs lib:out (accepted) and lib:dev (local) only to build. This machine does not reproduce
#   lib:out. The user installs `tool`, runs `gc`, and upgrades to a release that changes an unrelated package.
# Expected: `upgrade` exits 0 and builds nothing, as with 4ae497b.
# Got: exit 3, because lib and tool must be built again. It repeats after every `gc`.
# CONTROL=1 lets this machine reproduce lib:out.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_variants.sh"
start_network
write_divergent_library; publish_collection stable; wait_until_divergence
run_setup_command install tool --build-locally
run_setup_command gc
write_synthetic_recipe unrelated 1; publish_collection stable
output=$(hearth upgrade 2>&1 </dev/null) || report_bug "upgrade of an unchanged package exited $?: $(grep -m1 error <<<"$output")"
report_pass "upgrade reused the local build"
