#!/bin/bash
# CI: required
# Promise: `rollback` works offline, and takes `--project` (docs/developers.md, docs/commands.md).
# Trigger: `hearth sync --update` installs a broken version. The user runs `hearth rollback --project`, and then the project's program.
# Expected: the earlier version runs, or else the rollback is refused. Got: the rollback exits 0, and `run`, `shell` and `env` exit 2 and advise
#   `hearth sync`, which restores the broken version. CONTROL=1 also restores hearth.lock.
. "$(dirname "$0")/../lib/client.sh"
publish_tool() { write_source_program tool/bin/tool "echo $1"; write_import_recipe tool "$1"; publish_collection staging; }
start_network --operators 3
publish_tool 1
mkdir "$WORK/project"; cd "$WORK/project" || exit 2
printf '%s\n' 'packages = ["tool"]' 'channel = "staging"' >hearth.toml
run_setup_command sync; cp hearth.lock "$WORK/old.lock"
publish_tool 2
run_setup_command sync --update
[ "$(hearth run --project tool)" = 2 ] || fail_setup "the update did not install version 2"
hearth rollback --project || report_pass "the rollback is refused"
is_control && cp "$WORK/old.lock" hearth.lock
output=$(hearth run --project tool 2>&1 | xargs -0 echo | tr -s '\n ' ' ')
[ "$output" = "1 " ] || report_bug "after a successful rollback, run prints: $output"
report_pass "version 1 runs after the rollback"
