#!/bin/bash
# Promise: U4, `promote` refuses regressions (`hearth promote --help`: "It refuses, with exit status 3, if FROM has a package that
# is installable only on TO").
# Trigger: stable has library 1. library 2 is published on staging and yanked there, so `status` shows it as yanked, not installable.
# Expected: `hearth promote staging stable` exits 3, or users of stable do not get library 2.
# Got: "Promoted", without a warning, and `hearth upgrade` on stable installs the yanked version.
# CONTROL=1 makes library 2 uninstallable by an unfinished build instead of a yank.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
write_synthetic_package library 1
publish_collection
hearth -q promote staging stable >/dev/null && hearth -q status --channel stable --wait --timeout 60 >/dev/null || report_setup_error "promote failed"
hearth -q install library --channel stable >/dev/null || report_setup_error "install failed"
write_synthetic_package library 2
if is_control; then
  sed -i 's/cpu_ms = 0/cpu_ms = 60000/' collection/library.toml
  hearth -q publish collection --channel staging >/dev/null || report_setup_error "publish failed"
else
  publish_collection
  hearth -q yank library 2 --channel staging --message 'corrupts files' >/dev/null || report_setup_error "yank failed"
fi
hearth status --channel staging
hearth promote staging stable >promote.log 2>&1
promote_status=$?
sleep 5
hearth upgrade
hearth list | tee list.log
! grep -Eq '^library +2 ' list.log || report_failure "promote exited $promote_status ('$(cat promote.log)'), and upgrade on stable installed the yanked library 2"
report_pass "stable keeps library 1; promote exited $promote_status"
