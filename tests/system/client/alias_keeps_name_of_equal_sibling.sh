#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a symlink).
# Trigger: a symlink to a script's launcher has the name of a symlink to that script, or of a copy of it, in the same package.
# Expected: the script gets that name, unlike in client/alias_shadows_sibling_program.sh.
# shellcheck source=tests/system/lib/client.sh disable=SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
for name in tool copy; do write_source_program tool/bin/$name 'basename "$0"'; done
ln -s tool "$COLLECTION/sources/tool/bin/link"
write_import_recipe tool 1; publish_collection stable
run_setup_command install tool
for name in copy link; do
  ln -s "$HEARTH_HOME/data/profiles/default/current/bin/tool" "$WORK/$name"
  [ "$("$WORK/$name")" = $name ] || report_bug "$name started as $("$WORK/$name")"
done
report_pass "the script gets both names"
