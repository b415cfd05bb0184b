#!/bin/bash
# CI: required
# Promise: C17 (a launcher works, also in a project's environment), C11 (`upgrade` refetches a repaired output).
# Trigger: `fsck client --repair` removes `lib:dev`, which only a project has. A program of the default profile, which needs only
#   the intact `lib`, starts in that project's environment.
# Expected: it runs, at the latest after the `upgrade` that the hint names.
# Got: exit 1, "the store lacks the files of package lib", also after `upgrade`.
# Cause: `run_program` in crates/hearth/src/commands/run.rs always uses `View::with_enclosing`, which adds the project's outputs
#   to the program's own packages even if the store lacks them.
# CONTROL=1 modifies no output.
# shellcheck disable=SC2016
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network --operators 3
write_root_package
write_command_recipe lib 1 'mkdir $out/include; echo intact >$out/data; echo header >$out/include/lib.h' 'outputs = { dev = ["include"] }'
write_source_program tool/bin/tool 'cat /pkg/lib/data'; write_import_recipe tool 1 'runtime_dependencies = ["lib"]'
publish_collection stable
mkdir "$WORK/project"; cd "$WORK/project" || fail_setup cd
printf 'channel = "stable"\npackages = ["lib", "lib:dev"]\n' >hearth.toml
run_setup_command install tool; run_setup_command sync
eval "$(hearth env)"; eval "$(hearth env --project)"
is_control || for path in "$HEARTH_HOME"/data/store/*/include/lib.h; do echo modified >>"$path"; done
hearth -q fsck client --repair
run_setup_command upgrade
output=$(tool 2>&1)
[ "$output" = intact ] || report_bug "after upgrade: ${output//$'\n'/; }"
report_pass "the global program runs"
