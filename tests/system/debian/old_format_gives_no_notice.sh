#!/bin/bash
# Promise: V4.
# Trigger: apt reads a release of format version 2, which has no trust domain. Needs HEARTH_F65D1CA.
# Expected: `apt-get update` warns, as `hearth install` does.
# Seen: no notice.
# CONTROL=1 publishes with the current binary, so no notice is due.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
is_control || hearth() { "$HEARTH_F65D1CA" "$@"; }
start_devnet
write_synthetic_package tool 1
hearth -q publish collection --channel staging --wait >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
unset -f hearth
create_archive
sign_suite main
create_apt_root
update_apt_lists
warning_count=$(grep -c 'without a trust domain' update.log)
if is_control; then [ "$warning_count" = 0 ]; else [ "$warning_count" -gt 0 ]; fi || report_failure "$warning_count notices"
report_pass "$warning_count notices"
