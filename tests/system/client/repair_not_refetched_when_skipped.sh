#!/bin/bash
# CI: required
# Promise: C11 (`fsck client --repair` removes a modified output, and `upgrade` refetches it), C5 (a skipped package keeps its closure).
# Trigger: the repaired package cannot move, here because its latest version is yanked.
# Expected: `upgrade` fetches the installed version again, which the mirrors still serve.
# Got: it stays missing. `run`, `rollback` and `shell`, the last for the whole profile, fail with the hint to run `upgrade`.
# CONTROL=1 does not yank the new version.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_source_program tool/bin/tool 'echo 1'; write_import_recipe tool 1; publish_collection stable
run_setup_command install tool
write_source_program tool/bin/tool 'echo 2'; write_import_recipe tool 2; publish_collection stable
is_control || run_publisher yank tool 2 --channel stable -m crashes || fail_setup yank
echo '# modified' >>"$(hearth --json list | jq -r '.[0].path')/bin/tool"
hearth -q fsck client --repair >/dev/null 2>&1
hearth upgrade; upgrade_status=$?
output=$(hearth shell tool 2>&1) || report_bug "after upgrade (exit $upgrade_status), shell fails: $(xargs -d '\n' <<<"$output")"
report_pass "tool $output runs"
