#!/bin/bash
# Promise: U4 (`promote` refuses "a package that is yanked only on FROM").
# Trigger: application 2 is yanked on `staging` only. On `stable`, its runtime dependency has an unrelated yank, which is
#   withdrawn after `promote staging stable`.
# Expected: `promote` exits with status 3, and users of `stable` never get application 2.
# Got: exit status 0 without a warning, and `install` from `stable` takes application 2.
# CONTROL=1 leaves out the yank on `stable`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
publish_version() {
  write_package "$WORK/collection" library 1 "$DETERMINISTIC_JOB"
  write_package "$WORK/collection" application "$2" 'runtime_dependencies = ["library"]' "$DETERMINISTIC_JOB"
  hearth -q publish "$WORK/collection" --channel "$1" --wait --timeout 60 >/dev/null || fail_setup "publish of version $2 on $1"
}
publish_version stable 1; publish_version staging 2
hearth -q yank application 2 --channel staging --message "corrupts files" || fail_setup "yank on staging"
is_control || hearth -q yank library 1 --channel stable --message "under investigation" || fail_setup "yank on stable"
hearth promote staging stable; promote_status=$?
is_control || hearth -q yank library 1 --channel stable --undo || fail_setup "yank --undo"
sleep 2; hearth -q install application --channel stable || fail_setup "install"
installed=$(hearth list | grep -oP 'application\s+\K\d+' | head -1)
[ -n "$installed" ] || fail_setup "list shows no application"
echo "promote: exit status $promote_status; stable installs application $installed"
[ "$installed" = 1 ] || exit 1
