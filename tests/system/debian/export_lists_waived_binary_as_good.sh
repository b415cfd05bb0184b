#!/bin/bash
# Promise: the status list of `hearth debian export-repository` has only reproducible binaries as GOOD (docs/debian.md).
# Trigger: a waiver admits the disputed binary `tool`.
# Expected: the export has it, and lists it as BAD, also if an earlier export had the same bytes without a waiver.
# CONTROL=1 makes `tool` reproducible.
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
has_exported_tool() {
  hearth -q --json debian export-repository export --sign-key archive@example.org --statement-key-file statement.key >export.json 2>&1 ||
    report_failure "the export failed: $(cat export.json)"
  [ "$(jq .binary_count export.json)" = 2 ]
}
check_statuses() {
  statuses=$(jq -r '[.[] | .name + "=" + .status] | join(" ")' export/api/v0/pkgs/list)
  [ "$statuses" = "$expected" ] || report_failure "the status list has $statuses"
}
export GNUPGHOME=$work_directory/gnupg
start_devnet 4
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any' 'data\nArchitecture: all'
is_control || write_irreproducible_build sources/demo
upload_source main demo
sign_suite main
import_sources demo
publish_collection --reference-operator operator-0
printf 'version = 1\n[[waivers]]\nroot_key = "%s"\n' "$(hearth key show devnet/keys/operator-0.key)" >policy.toml
hearth -q init --trust-file "$HEARTH_TRUST_FILE" --policy policy.toml >init.log 2>&1 || report_setup_error "init failed: $(cat init.log)"
hearth -q key generate statement.key >/dev/null
# The reference operator's run may be logged after the verdict.
until has_exported_tool; do
  ((SECONDS < 400)) || report_setup_error "the export lacks a binary: $(cat export.json)"
  sleep 0.5
done
expected='data=GOOD tool=BAD'
! is_control || expected='data=GOOD tool=GOOD'
check_statuses
# No build can be made to repeat an accepted file under a dispute, so this writes the state of such an export.
jq '.files.tool.waived_by = null' export/.hearth/state.json >state.json && mv state.json export/.hearth/state.json ||
  report_setup_error "cannot edit the export's state"
has_exported_tool || report_failure "the second export lacks a binary"
check_statuses
report_pass "the status list has $statuses"
