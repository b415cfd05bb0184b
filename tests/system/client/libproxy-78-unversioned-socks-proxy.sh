#!/bin/bash
# Report: libproxy/libproxy#78. Promises: C9 (with the closures present, `sync` needs no network), M10 (a copy on disk is a complete source).
# Trigger: the environment has ALL_PROXY=socks://HOST:PORT/, the form that GNOME's proxy settings export.
# Expected: commands that open no connection work.
# Got: they exit 1 with 'invalid proxy setting "all"'.
# CONTROL=1 uses the scheme socks5.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
write_synthetic_recipe small 1; publish_collection
mkdir "$WORK/project"; cd "$WORK/project"; echo 'packages = ["small"]' >hearth.toml; run_setup_command sync
sleep 5; stop_node mirror 0 TERM
proxy=socks${CONTROL:+5}://127.0.0.1:1080/
ALL_PROXY=$proxy hearth -q sync --locked; sync_status=$?
ALL_PROXY=$proxy hearth -q install small --no-mirrors --source "$(get_node_directory mirror 0)/data"; install_status=$?
[ "$sync_status $install_status" = "0 0" ] || report_bug "with ALL_PROXY=$proxy, an offline sync exits $sync_status and an install from a directory exits $install_status"
report_pass "both offline commands succeeded"
