#!/bin/bash
# CI: required
# Promise: C11 (`fsck client --repair` removes a modified output, and `upgrade` refetches it).
# Trigger: a program of a package with two installed outputs is modified, and the user deletes that output's tree by hand.
# Expected: after `fsck client --repair` and `upgrade`, the original program runs, as with 4ae497b.
# Got: the repair neither reports nor removes the union that shares the modified file, so the modified program still runs.
# CONTROL=1 does not delete the tree.
# shellcheck disable=SC1091,SC2016
. "$(dirname "$0")/../lib/client_variants.sh"
start_network
write_root_package
write_command_recipe tool 1 'mkdir -p $out/bin $out/share/doc; printf "#!/bin/sh\necho tool\n" >$out/bin/tool; chmod +x $out/bin/tool; echo d >$out/share/doc/d'
publish_collection stable
run_setup_command install tool
tree=$HEARTH_HOME/data/store/$(hearth --json list | jq -r '.[0].output.id')
run_setup_command install tool:doc
echo 'echo modified' >>"$tree/bin/tool" || fail_setup "modify $tree"
is_control || rm -rf "$tree"
hearth fsck client --repair
run_setup_command upgrade
output=$(hearth run tool 2>&1)
[ "$output" = tool ] || report_bug "after the repair and an upgrade, the program prints: ${output//$'\n'/ }"
report_pass "the original program runs"
