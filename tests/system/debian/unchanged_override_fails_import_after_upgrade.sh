#!/bin/bash
# CI: skipped, it needs a58d3112 in HEARTH_A58D3112
# Promise: an import keeps the recipe of a source that has left the archive, and fails only if its override changes (D10; docs/debian-roots.md).
# Trigger: a58d3112 has imported a source with an override, which has left the archive. After the upgrade, the maintainer adds an
# override of another source, runs `follow`, and then imports.
# Expected: neither reports a change of the first override.
# CONTROL=1 imports once with the new program before the edit.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
mkdir released && ln -s "${HEARTH_A58D3112:?}" released/hearth
start_devnet
create_archive
for name in demo other; do create_source $name 1.0-1 "$name\nArchitecture: any"; upload_source main $name; done
sign_suite main
mkdir collection
echo 'demo.cpu_count = 2' >collection/overrides.toml
PATH=$PWD/released:$PATH import_sources --all --rebuild changed
publish_collection
rm archive/pool/main/demo_*
sign_suite main
PATH=$PWD/released:$PATH import_sources
! is_control || import_sources
echo 'other.cpu_count = 2' >>collection/overrides.toml
run_import
first_status=$?
start_follow --all
wait_until grep -q Published follow.log
kill "$follow_pid"; wait "$follow_pid"
sed -i 2d collection/overrides.toml
run_import || report_failure "the first import exited $first_status, and after follow one with the original overrides.toml fails too: $(cat import.log)"
((first_status == 0)) || report_failure "the first import exited $first_status"
report_pass "each import succeeded"
