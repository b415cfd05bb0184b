#!/bin/bash
# CI: required
# Promise: C9, V7.
# Trigger: a project takes `tool` from the diverging local run of `tool:doc`. It drops `tool:doc`, which its package `viewer` still needs.
# Expected: `tool` has the accepted bytes, as in a new project with the same lock file.
# Seen: it keeps bytes that no operator has built.
# CONTROL=1 never lists `tool:doc`.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/client_profiles.sh"
write_command_recipe viewer 1 'echo viewer >$out/data' 'runtime_dependencies = ["tool:doc"]'
start_diverging_client
for name in first second; do
  mkdir "$WORK/$name"
  cd "$WORK/$name" || fail_setup cd
  if [ $name = first ] && ! is_control; then
    echo 'packages = ["tool", "tool:doc", "viewer"]' >hearth.toml
    run_setup_command sync --build-locally
  fi
  echo 'packages = ["tool", "viewer"]' >hearth.toml
  run_setup_command sync --build-locally
  read_tool_data --project >"$WORK/$name.data"
done
cmp "$WORK"/{first,second}/hearth.lock || fail_setup "the lock files differ"
cmp -s "$WORK"/{first,second}.data || report_bug "equal lock files give $(paste -d / "$WORK"/{first,second}.data)"
report_pass "equal lock files give equal bytes"
