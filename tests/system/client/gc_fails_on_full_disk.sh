#!/bin/bash
# CI: required
# Promise: C4, C6, and the hint of a full disk ("free some space, for example with `hearth gc`").
# Trigger: the disk is full, and the only garbage is the inputs of a local build, which stay in data/local "until gc".
# Expected: `gc` deletes them.
# Got: it exits 1 on every run, because it first creates a scratch directory.
# CONTROL=1 leaves space on the disk.
. "$(dirname "$0")/../lib/client.sh"
mount_tmpfs "$HEARTH_HOME" size=64m,nr_inodes=1000
start_network
for index in $(seq 200); do write_source_file "toolchain/$index" "$index"; done; write_import_recipe toolchain 1
write_synthetic_recipe unstable 1 "$UNIQUE_OUTPUT" 'build_dependencies = ["toolchain"]'
publish_collection stable
run_setup_command install unstable --build-locally
count_input_files() { find "$HEARTH_HOME/data/local/trees" -type f 2>/dev/null | wc -l; }
[ "$(count_input_files)" -ge 200 ] || fail_setup "the local build kept no inputs"
mkdir "$HEARTH_HOME/filler"
is_control || for index in $(seq 1000); do { : >"$HEARTH_HOME/filler/$index"; } 2>/dev/null || break; done
hearth gc; hearth gc --keep 0; gc_status=$?
[ "$(count_input_files)" = 0 ] || report_bug "gc exited $gc_status twice, and $(count_input_files) input files remain"
report_pass "gc exited $gc_status and freed the inputs"
