#!/bin/bash
# CI: required
# Promise: C6 (no program sees two builds of a dependency), C9 (a project has its locked release).
# Trigger: `hearth link` points /pkg at the default profile. A program of a locked project runs while the default profile,
#   which had the same builds, is upgraded.
# Expected: the project's program keeps lib 1. Only the linked profile's programs are documented to follow /pkg.
# Got: it was started without a namespace, and reads lib 1 and then lib 2.
# CONTROL=1 does not run `hearth link`. The script uses a private root, and never creates the real /pkg.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_source_file lib/version 1; write_import_recipe lib 1
write_source_program server/bin/server 'cat /pkg/lib/version; touch "$1/started"; for _ in $(seq 300); do [ -e "$1/upgraded" ] || sleep 0.1; done; cat /pkg/lib/version'
write_import_recipe server 1 'runtime_dependencies = ["lib"]'
publish_collection stable
run_setup_command install server
mkdir "$WORK/project"; cd "$WORK/project"; echo 'packages = ["server"]' >hearth.toml
run_setup_command sync
write_source_file lib/version 2; write_import_recipe lib 2; publish_collection stable
is_control || run_in_private_root hearth -q link >/dev/null || fail_setup link
run_in_private_root bash -c 'cd "$1" && hearth run --project server "$1"' bash "$WORK/project" >"$WORK/versions" & server_pid=$!
for _ in $(seq 100); do [ -e started ] || sleep 0.1; done
[ -e started ] || fail_setup "the program did not start"
run_setup_command upgrade
touch upgraded; wait $server_pid
versions=$(xargs <"$WORK/versions")
[ "$versions" = "1 1" ] || report_bug "an upgrade of the default profile made the locked project's program read lib versions: $versions"
report_pass "the program read lib versions: $versions"
