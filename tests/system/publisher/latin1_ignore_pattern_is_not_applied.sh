#!/bin/bash
# CI: required
# Promise: U14; docs/sources.md: `publish` refuses a file that Git does not track and ignores through a `.gitignore`.
# Trigger: the file's name and its line in .gitignore are in Latin-1. Git compares bytes.
# Expected: `publish` refuses the source.
# CONTROL=1 writes both in UTF-8.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
name=$'passw\xf6rter.txt'
is_control && name=$'passw\xc3\xb6rter.txt'
write_source_file "tool/$name" private
write_source_file tool/.gitignore "$name"
write_import_recipe tool 1
{ git init -q "$COLLECTION" && git -C "$COLLECTION" check-ignore -q "sources/tool/$name"; } || fail_setup "Git does not ignore the file"
if ! run_publisher publish "$COLLECTION" --channel stable --wait --timeout 120 >"$WORK/publish.log" 2>&1; then
  grep -q 'may be secret' "$WORK/publish.log" || fail_setup "publish: $(cat "$WORK/publish.log")"
  report_pass "publish refused the source"
fi
run_setup_command install tool
[ "$(hearth shell cat "/pkg/tool/$name")" = private ] || fail_setup "the package lacks the file"
report_bug "publish exited 0, and a client reads the file that Git ignores"
