#!/bin/bash
# Promise: C11 (`upgrade` restores a repaired output).
# Trigger: 4ae497b removes a modified package without programs, and then writes `prefix`. This version upgrades.
# Expected: the header is in `prefix` again.
# Got: it stays missing until the next generation.
# CONTROL=1 writes `prefix` before the repair. The script needs HEARTH_4AE497B.
# shellcheck source=tests/system/lib/client.sh
. "$(dirname "$0")/../lib/client.sh"
[ -x "${HEARTH_4AE497B:-}" ] || fail_setup "HEARTH_4AE497B is not set"
hearth() { "$HEARTH_4AE497B" "$@"; }
start_network --operators 3
write_source_file header/include/a.h intact; write_import_recipe header 1; publish_collection stable
run_setup_command install header
! is_control || run_setup_command env
for path in "$HEARTH_HOME"/data/store/*/include/a.h; do echo modified >>"$path"; done
hearth -q fsck client --repair
run_setup_command env
unset -f hearth
run_setup_command upgrade
[ "$(cat "$HEARTH_HOME/data/profiles/default/current/prefix/include/a.h")" = intact ] || report_bug "prefix lacks the header"
report_pass "prefix has the header"
