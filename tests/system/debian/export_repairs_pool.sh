#!/bin/bash
# CI: required
# Promise: `hearth debian export-repository` serves intact files, and deletes only its own (docs/debian.md).
# Trigger: a .deb and a statement are overwritten. Then the pool gains other files, and a source is dropped.
# Expected: both files are written again, and the other files stay.
# CONTROL=1 stops after the first export.
. "$(dirname "$0")/../lib/debian.sh"
failures=()
export_channel() {
  hearth -q --json debian export-repository export --sign-key archive@example.org --statement-key-file statement.key >export.json 2>&1 ||
    report_failure "${failures[*]} the export failed: $(cat export.json)"
}
export GNUPGHOME=$work_directory/gnupg
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any' 'data\nArchitecture: any'
create_source other 1.0-1 'other\nArchitecture: all'
for name in demo other; do upload_source main $name; done
sign_suite main
import_sources demo other
publish_collection
hearth -q key generate statement.key >/dev/null
export_channel
is_control && report_pass "the export has succeeded"

cp -a export/pool expected-pool
for path in export/pool/demo/{data_*.deb,tool_*.json}; do printf XXXX | dd of="$path" bs=1 seek=100 conv=notrunc status=none; done
export_channel
diff -rq expected-pool export/pool >diff.log || failures+=("$(cat diff.log);")

for directory in {export/,expected-}pool; do
  mkdir "$directory/demo/notes"
  touch "$directory"/{README,demo/notes/1,other/local_1_all.deb}
done
rm expected-pool/other/other_* collection/debian/packages/other.toml
import_sources
publish_collection --allow-removals
export_channel
diff -rq expected-pool export/pool >diff.log || failures+=("$(cat diff.log);")
((${#failures[@]} == 0)) || report_failure "${failures[*]}"
report_pass "the export has repaired two files, and kept the others"
