#!/bin/bash
# CI: required
# Promise: the user's own `rollback --project` holds until the lock file changes or `sync` runs (docs/developers.md).
# Trigger: the home's disk is full during `rollback --project`. Space is freed afterwards.
# Expected: the earlier version runs, or else the rollback is refused. Got: it exits 0, and `run --project` exits 2. CONTROL=1 leaves space.
. "$(dirname "$0")/../lib/client.sh"
mount_tmpfs "$HEARTH_HOME" size=8m
start_network --operators 3
mkdir "$WORK/project"; cd "$WORK/project" || exit 2
printf '%s\n' 'packages = ["tool"]' 'channel = "staging"' >hearth.toml
for version in 1 2; do
  write_source_program tool/bin/tool "echo $version"; write_import_recipe tool "$version"; publish_collection staging
  run_setup_command sync --update
done
is_control || cat /dev/zero >"$HEARTH_HOME/filler" 2>/dev/null
hearth rollback --project || report_pass "the rollback is refused"
rm -f "$HEARTH_HOME/filler"
output=$(hearth run --project tool 2>&1); status=$?
[ "$output" = 1 ] || report_bug "after a successful rollback, run exits $status: $(head -1 <<<"${output##*hearth.lock: }")"
report_pass "version 1 runs after the rollback"
