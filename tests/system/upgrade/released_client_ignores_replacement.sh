#!/bin/bash
# Promise: a client of c4c34014 is no worse off when a replacement is promoted, and its data opens afterwards.
# Trigger: `promote` runs while the dependent of a replacing library is not rebuilt.
# Expected: that client installs, upgrades and syncs the earlier builds. The current one replaces the library in its profile and lock.
# CONTROL=1 publishes no fix.
. "$(dirname "$0")/../lib/client.sh"
released=${HEARTH_C4C34014:-}
[ -x "$released" ] || fail_setup "HEARTH_C4C34014 is not set"

# Writes version $1 of the library with the line $2, and its dependent with the line $3.
write_recipes() {
  write_command_recipe library "$1" "echo $1 >\$out/version" "$2"
  write_command_recipe application 1 'mkdir $out/bin; printf "#!/bin/sh\ncat /pkg/library/version\n" >$out/bin/application; chmod +x $out/bin/application' \
    'runtime_dependencies = ["library"]' "$3"
}
# Runs the program $1 with the further arguments, which must succeed.
require_success() { "$1" -q "${@:2}" >"$WORK/command.log" 2>&1 || report_bug "$*: $(cat "$WORK/command.log")"; }
# Checks that `run` of the program $1, with the further arguments, loads version $2 of the library.
require_version() {
  local actual
  actual=$("$1" run "${@:3}" application 2>&1)
  [ "$actual" = "$2" ] || report_bug "$1 runs library $actual, expected $2"
}

write_root_package awk cmp comm cut find sha256sum sort
write_recipes 1 "" ""
start_upgraded_network "$released" --operators 3
publish_collection staging
run_publisher promote staging stable --allow-removals >/dev/null 2>&1 || fail_setup "first promote"
mkdir "$WORK/project" && cd "$WORK/project" && echo 'packages = ["application"]' >hearth.toml || fail_setup "project"
require_success "$released" install application
require_success "$released" sync

expected=1
if ! is_control; then
  expected=2
  write_recipes 2 'replaces.versions = ["1"]' 'resources = { cpu_count = 100000 }'
  run_publisher publish "$COLLECTION" --channel staging >/dev/null || fail_setup "publish"
  run_publisher status hearth-replacement --channel staging --wait --timeout 120 >/dev/null || fail_setup "check"
  run_publisher promote staging stable >"$WORK/promote.log" 2>&1 || report_bug "promote: $(cat "$WORK/promote.log")"
fi
for command in upgrade "install application --profile new" "sync --update" audit; do
  # shellcheck disable=SC2086
  require_success "$released" $command
done
require_version "$released" 1 --profile new
require_success hearth sync --locked
require_version hearth 1 --project
require_success hearth sync --update
require_version hearth $expected --project
require_success hearth upgrade
require_version hearth $expected
is_control || require_success hearth rollback
require_version "$released" 1
report_pass "the released client keeps library 1, and the current one gets library $expected"
