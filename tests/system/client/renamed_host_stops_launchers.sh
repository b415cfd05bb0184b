#!/bin/bash
# CI: skipped, it is an open bug
# Promise: the launchers of a project with one checkout run its profile until the next `sync` (docs/developers.md).
# Trigger: the host's name changed once. Later a switch of branches changes the lock file of the only checkout.
# Expected: the launcher runs the installed version. Got: it exits 2. CONTROL=1 keeps the host name.
. "$(dirname "$0")/../lib/client.sh"
publish_tool() { write_source_program tool/bin/tool "echo $1"; write_import_recipe tool "$1"; publish_collection staging; }
start_network --operators 3
publish_tool 1
mkdir "$WORK/project"; cd "$WORK/project" || exit 2
printf '%s\n' 'packages = ["tool"]' 'channel = "staging"' >hearth.toml
# shellcheck disable=SC2016
run_on_host() { unshare --uts sh -ec 'hostname "$1"; shift; exec "$@"' sh "$@"; }
second_name=laptop.office; is_control && second_name=laptop.home
run_on_host laptop.home hearth -q sync || fail_setup sync
cp hearth.lock "$WORK/first.lock"; publish_tool 2
run_on_host "$second_name" hearth -q sync --update || fail_setup "sync --update"
cp "$WORK/first.lock" hearth.lock
output=$(run_on_host "$second_name" "$(echo "$HEARTH_HOME"/data/profiles/project-*)/current/bin/tool" 2>&1) || report_bug "the launcher exits $?: $output"
report_pass "the launcher prints $output"
