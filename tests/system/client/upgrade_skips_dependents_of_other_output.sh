#!/bin/bash
# CI: required
# Promise: C5 (`upgrade` moves what it can), C16.
# Trigger: the profile has lib:doc, which does not reproduce, and `application`, which needs only the accepted `out` of lib.
#   `upgrade` runs without consent to local builds, as it does from a timer.
# Expected: only lib is skipped, and `application` gets the new release.
# Got: `application` is skipped too, although `upgrade application` works without consent.
# CONTROL=1 does not install lib:doc.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_release() {
  write_synthetic_recipe lib "$1" "$UNIQUE_OUTPUT"', nondeterminism_cause = "documentation"'
  write_synthetic_recipe application "$1" '' 'runtime_dependencies = ["lib"]'
  publish_collection stable
}
write_release 1
run_setup_command install application
is_control || run_setup_command install lib:doc --build-locally
write_release 2
get_version() { hearth --json list | jq -r '.[] | select(.name == "application").version'; }
hearth upgrade; upgrade_status=$?; version=$(get_version)
run_setup_command upgrade application
[ "$version" = 2 ] || report_bug "upgrade exited $upgrade_status and left application at $version; 'upgrade application' moved it to $(get_version)"
report_pass "upgrade moved application to $version"
