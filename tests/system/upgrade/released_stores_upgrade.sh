#!/bin/bash
# Promise: C4, C6, C17, for data that a released version wrote.
# Trigger: each released binary installs a program and a header, and exports the profile.
# Expected: this version checks, runs, upgrades, rolls back and collects that store.
# Needs HEARTH_8AA4B1E, HEARTH_F65D1CA and HEARTH_4AE497B.
. "$(dirname "$0")/../lib/client.sh"
expect_output() {
  local actual; actual=$("${@:2}" 2>&1)
  [ "$actual" = "$1" ] || report_bug "store of $released: '${*:2}' printed '$actual', expected '$1'"
}
expect_success() { hearth -q "$@" >/dev/null || report_bug "store of $released: hearth $* exited $?"; }
publish_version() {
  write_source_file lib/include/lib.h "$1"; write_import_recipe lib "$1"
  PATH=$WORK/released:$PATH publish_collection stable
}
write_source_program tool/bin/tool 'cat /pkg/lib/include/lib.h'; write_import_recipe tool 1 'runtime_dependencies = ["lib"]'
mkdir "$WORK/released"
for released in "${HEARTH_8AA4B1E:?}" "${HEARTH_F65D1CA:?}" "${HEARTH_4AE497B:?}"; do
  HEARTH_HOME=$(mktemp -d -p "$WORK"); NET=$HEARTH_HOME.net; CURRENT=$HEARTH_HOME/data/profiles/default/current
  ln -sf "$released" "$WORK/released/hearth"
  PATH=$WORK/released:$PATH start_network
  publish_version 1
  "$released" -q install tool >/dev/null || fail_setup "install with $released"
  [ "$released" = "$HEARTH_8AA4B1E" ] || "$released" env >/dev/null || fail_setup "env with $released"
  expect_success fsck client
  expect_output 1 hearth run tool
  expect_output 1 hearth shell cat "$CURRENT/prefix/include/lib.h"
  expect_output 1 "$CURRENT/bin/tool"
  publish_version 2
  expect_success upgrade; expect_output 2 "$CURRENT/bin/tool"
  expect_success rollback; expect_success gc --keep 0; expect_output 1 "$CURRENT/bin/tool"
  expect_success fsck client
  "$released" devnet --directory "$NET" down >/dev/null 2>&1
done
report_pass "the stores of three releases open, run and upgrade"
