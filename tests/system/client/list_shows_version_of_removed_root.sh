#!/bin/bash
# CI: required
# Promise: C2 (an install changes no other package), C8 and docs/developers.md (`list --all` marks `yanked`).
# Trigger: lib 1 and lib 2 have the same bytes. A package that needs lib 2 is installed and removed again; the remaining
#   package needs lib 1, which is yanked.
# Expected: `list --all` shows lib 1 as yanked, as it did before.
# Got: it shows lib 2, not yanked, although no package of the profile comes from that release.
# CONTROL=1 does not install the second package.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_source_file lib/data same; write_import_recipe lib 1
for name in application tool; do write_source_file $name/data $name; write_import_recipe $name 1 'runtime_dependencies = ["lib"]'; done
publish_collection stable
run_setup_command install application
run_publisher yank lib 1 --channel stable -m license || fail_setup yank
write_import_recipe lib 2; publish_collection stable
run_setup_command search
is_control || { run_setup_command install tool; run_setup_command remove tool; }
row=$(hearth --json list --all 2>/dev/null | jq -c '[.[] | select(.name == "lib") | [.version, .is_yanked]]')
[ "$row" = '[["1",true]]' ] || report_bug "list --all shows [version, is_yanked] of lib as $row, expected [[\"1\",true]]"
report_pass "list --all shows $row"
