#!/bin/bash
# CI: skipped, it is an open bug
# Promise: `run --project` exits 2 if the profile lacks a build that the lock file names. The user's own change holds until the lock file changes
#   (docs/developers.md).
# Trigger: on the branch that locks tool 1, `install --project` fails for a misspelled name. The user switches to the branch that locks tool 2,
#   selects that branch's generation with `rollback --project --to`, and switches back.
# Expected: `run --project` exits 2. Got: it runs tool 2. CONTROL=1 omits the failed install.
. "$(dirname "$0")/../lib/client.sh"
publish_tool() { write_source_program tool/bin/tool "echo $1"; write_import_recipe tool "$1"; publish_collection staging; }
start_network --operators 3
mkdir "$WORK/project"; cd "$WORK/project" || exit 2
printf '%s\n' 'packages = ["tool"]' 'channel = "staging"' >hearth.toml
for version in 1 2; do publish_tool "$version"; run_setup_command sync --update; cp hearth.lock "$WORK/$version.lock"; done
cp "$WORK/1.lock" hearth.lock; run_setup_command sync --locked
if ! is_control && hearth -q install --project --channel staging misspelled 2>/dev/null; then fail_setup "the install succeeded"; fi
cp "$WORK/2.lock" hearth.lock; run_setup_command rollback --project --to 2
[ "$(hearth run --project tool)" = 2 ] || fail_setup "generation 2 lacks tool 2"
cp "$WORK/1.lock" hearth.lock
version=$(hearth run --project tool 2>/dev/null); status=$?
[ "$version" != 2 ] || report_bug "the lock file names tool 1, and run --project prints $version and exits $status"
report_pass "run --project exits $status"
