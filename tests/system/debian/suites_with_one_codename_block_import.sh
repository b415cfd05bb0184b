#!/bin/bash
# CI: required
# Promise: `--suite` is repeatable, and an import refuses only an older state of the same suite (docs/debian.md).
# Trigger: the suites `main` and `main-updates` both have `Codename: main`, as the pockets of an Ubuntu archive do. The second is newer.
# Expected: a second import of the unchanged archive succeeds.
# CONTROL=1 gives each suite its own codename.
. "$(dirname "$0")/../lib/debian.sh"
# Signs the suite $1 again, with the codename $2.
add_codename() {
  local path=archive/dists/$1/InRelease
  gpg --homedir gnupg --batch --decrypt "$path" 2>/dev/null | sed "1a Codename: $2" >release.txt
  gpg --homedir gnupg --batch --clearsign <release.txt >"$path" 2>sign.log || report_setup_error "cannot sign the suite $1"
}
create_archive
create_source library 1.0-1 "library\nArchitecture: any"
upload_source main library
sign_suite main
sleep 2
sign_suite main-updates
add_codename main main
if is_control; then add_codename main-updates main-updates; else add_codename main-updates main; fi
suites=(main main-updates)
import_sources library
run_import || report_failure "the second import of the same archive fails: $(cat import.log)"
report_pass "the second import succeeds"
