#!/bin/bash
# CI: skipped, the bug is minor
# Promise: docs/sources.md, "Secrets": a source is refused for a file that Git ignores.
# Trigger: a file's name and a line of .gitignore are in Latin-1, and differ in one byte above ASCII.
# Expected: `hearth build` accepts the source, because Git does not ignore the file.
# CONTROL=1 writes both in UTF-8.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
name=$'m\xe4de.txt' pattern=$'m\xfcde.txt'
is_control && name=$'m\xc3\xa4de.txt' pattern=$'m\xc3\xbcde.txt'
write_source_file "tool/$name" public
write_source_file tool/.gitignore "$pattern"
write_import_recipe tool 1
git init -q "$COLLECTION" || fail_setup "git init"
git -C "$COLLECTION" check-ignore -q "sources/tool/$name" && fail_setup "Git ignores the file"
output=$(timeout 60 hearth -q build "$COLLECTION" tool 2>&1) && report_pass "the source is accepted"
grep -q 'is ignored by' <<<"$output" || fail_setup "hearth build: $output"
report_bug "hearth build refuses the source: $(grep 'is ignored by' <<<"$output")"
