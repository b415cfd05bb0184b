#!/bin/bash
# CI: required
# Report: rust-lang/cargo#13896. Promise: C18 (`sync` writes through a symlinked lock file), and `write_user_file`'s "with the same permissions".
# Trigger: hearth.lock is a symlink to a shared file with mode 0664. A user with umask 077 runs `sync --update`.
# Expected: the file keeps its mode.
# Got: its mode is 0600, so its other users can no longer read it.
# CONTROL=1 uses umask 002.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
write_synthetic_recipe small 1; publish_collection
mkdir "$WORK/project"; cd "$WORK/project"; echo 'packages = ["small"]' >hearth.toml; run_setup_command sync
mv hearth.lock ../shared.lock; chmod 664 ../shared.lock; ln -s ../shared.lock hearth.lock
write_synthetic_recipe small 2; publish_collection
if is_control; then umask 002; else umask 077; fi
run_setup_command sync --update
mode=$(stat -c %a ../shared.lock)
[ "$mode" = 664 ] || report_bug "the shared lock file has mode $mode, expected 664"
report_pass "the shared lock file kept mode 664"
