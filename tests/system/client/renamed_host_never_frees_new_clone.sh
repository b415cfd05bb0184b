#!/bin/bash
# CI: required
# Promise: `gc` frees a project's profile once hearth.toml is deleted or moved (docs/developers.md).
# Trigger: the host's name changes between two runs of `sync`. Later the project is cloned again at the same path, synced, and deleted.
# Expected: `gc --keep 0` empties the store. Got: the record of the first host name stays for ever. CONTROL=1 keeps the host name.
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_source_program tool/bin/tool 'echo 1'; write_import_recipe tool 1; publish_collection staging
mkdir "$WORK/project"; cd "$WORK/project" || exit 2
printf '%s\n' 'packages = ["tool"]' 'channel = "staging"' >hearth.toml
# shellcheck disable=SC2016
run_on_host() { unshare --uts sh -ec 'hostname "$1"; shift; exec hearth -q "$@"' sh "$@"; }
second_name=laptop.office; is_control && second_name=laptop.home
{ run_on_host laptop.home sync && run_on_host "$second_name" sync; } || fail_setup sync
cd /; cp -r "$WORK/project" "$WORK/clone"; rm -r "$WORK/project"; mv "$WORK/clone" "$WORK/project"; cd "$WORK/project" || exit 2
run_on_host "$second_name" sync || fail_setup "sync of the new clone"
cd /; rm -r "$WORK/project"
{ run_on_host "$second_name" gc --keep 0 && run_on_host "$second_name" gc --keep 0; } || fail_setup gc
tree_count=$(find "$HEARTH_HOME/data/store" -mindepth 1 -maxdepth 1 | wc -l)
[ "$tree_count" = 0 ] || report_bug "gc keeps $tree_count tree of the deleted project"
report_pass "gc freed the deleted project"
