#!/bin/bash
# CI: required
# Promise: C13 (a second `init` changes only the named settings), C14 (`--no-mirrors` uses only the given sources).
# Trigger: a client with a stored `--no-mirrors` runs `init --source OTHER`.
# Expected: `use_mirrors` stays false, so an install from an empty source exits 4.
# Got: `use_mirrors` becomes true without a message, and the install contacts the network's mirrors.
# CONTROL=1 names `--channel` instead of `--source` in the second `init`.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1; publish_collection stable
mkdir "$WORK/first-source" "$WORK/second-source"
init_client --source "$WORK/first-source" --no-mirrors
if is_control; then init_client --channel stable; else init_client --source "$WORK/second-source"; fi
hearth -q install library; install_status=$?
setting=$(grep use_mirrors "$HEARTH_HOME/config/settings.toml")
[ $install_status != 0 ] || report_bug "the second init left '$setting', and the install used the network's mirrors"
report_pass "'$setting', and the install exited $install_status"
