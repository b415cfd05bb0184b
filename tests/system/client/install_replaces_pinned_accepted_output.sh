#!/bin/bash
# Promise: C5 (a pinned package stays), V6 (`accepted` is final).
# Trigger: the accepted `tool` is installed and pinned. The user installs the local `tool:doc`, and this machine's run does not
#   reproduce `tool`.
# Expected: the pinned `tool` keeps its accepted bytes, whether or not the install succeeds.
# Got: exit 0, and `tool` has this machine's bytes. It keeps them after `remove tool:doc` and `upgrade`.
# Cause: `replace_diverging_siblings` in crates/hearth-client/src/local_build/siblings.rs protects only `retained_ids`, which
#   omits the other outputs of a requested package, and `check_pin` compares only closure ids, which all variants share.
# CONTROL=1 lets the local run reproduce `tool`.
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network
publish_diverging_tool
run_setup_command install tool; run_setup_command pin tool
[ "$(hearth shell cat /pkg/tool/data)" = accepted ] || fail_setup "tool does not have the accepted content"
hearth -q install tool:doc --build-locally; exit_status=$?
actual=$(hearth shell cat /pkg/tool/data)
[ "$actual" = accepted ] || report_bug "install tool:doc exited $exit_status, and the pinned tool now holds '$actual'"
report_pass "the pinned tool keeps its accepted bytes"
