#!/bin/bash
# Promise: U4 (`promote` "refuses, with exit status 3, if FROM has a package that is installable only on TO").
# Trigger: library 2 is promoted, found bad and yanked on both channels, and `stable` returns to library 1. The next
#   `promote staging stable` has no --allow-regressions.
# Expected: exit status 3, and the application stays installable on `stable`.
# Got: exit status 0, and `install` on `stable` now refuses the library and its dependent.
# CONTROL=1 leaves out the yanks.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
publish_version() {
  write_package "$WORK/collection" library "$2" "$DETERMINISTIC_JOB"
  write_package "$WORK/collection" application 1 'runtime_dependencies = ["library"]' "$DETERMINISTIC_JOB"
  hearth -q publish "$WORK/collection" --channel "$1" --wait --timeout 60 >/dev/null || fail_setup "publish of version $2 on $1"
}
publish_version staging 2; hearth -q promote staging stable >/dev/null || fail_setup "promote"
is_control || for channel in staging stable; do
  hearth -q yank library 2 --channel $channel --message "corrupts files" >/dev/null || fail_setup "yank"
done
publish_version stable 1
echo "before: application is $(get_package_status stable application) on stable and $(get_package_status staging application) on staging"
hearth promote staging stable; promote_status=$?
sleep 2; hearth -q install application --channel stable; install_status=$?
echo "promote: exit status $promote_status; install of the application from stable: exit status $install_status"
[ "$install_status" = 0 ] || exit 1
