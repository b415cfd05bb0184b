#!/bin/bash
# Promise: U4, `promote` refuses regressions (`hearth promote --help`: "if FROM has a package that is installable only on TO").
# Trigger: stable has library 1 and its dependent. staging has library 2, which the maintainer has yanked on both channels after
# returning stable to library 1. Someone promotes staging for an unrelated package.
# Expected: exit status 3, or else both packages stay installable on stable.
# Got: "Promoted", and `hearth install` refuses the library and its dependent on stable.
# CONTROL=1 leaves out the yanks.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
write_synthetic_package library 2
write_synthetic_package application 1 'runtime_dependencies = ["library"]'
publish_collection
hearth -q promote staging stable >/dev/null || report_setup_error "promote failed"
for channel in staging stable; do
  is_control || hearth -q yank library 2 --channel $channel --message 'corrupts files' >/dev/null || report_setup_error "yank failed"
done
write_synthetic_package library 1
hearth -q publish collection --channel stable --wait --timeout 100 >/dev/null || report_setup_error "publish failed"
hearth -q install application --channel stable --profile before >/dev/null || report_setup_error "install failed"
write_synthetic_package unrelated 1
publish_collection unrelated
hearth promote staging stable >promote.log 2>&1
promote_status=$?
sleep 5
hearth -q install application --channel stable --profile after >install.log 2>&1 ||
  report_failure "promote exited $promote_status ('$(cat promote.log)'); then on stable: $(head -n 1 install.log)"
report_pass "application stays installable on stable; promote exited $promote_status"
