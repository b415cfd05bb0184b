#!/bin/bash
# X7 (a run that is hit by an outside signal is not signed).
# Trigger: an operator pauses a builder's `hearth` processes for 6 s with SIGSTOP, while a build runs a step of 2 s under `timeout 5`.
# The sandbox's init is one of them, so every traced call waits while the build's timers run.
# Expected: the run is void or succeeds. Got: the builder signs a failure. CONTROL=1 does not pause it.
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package timeout sleep
write_recipe checked <<<'timeout 5 sh -c ": >started; for index in 1 2 3 4; do sleep 0.5; done"; echo ok >$out/result'
start_network
publish_collection & publish_pid=$!
for _ in $(seq 600); do marker=$(compgen -G "$NET/nodes/builder-*/data/scratch/*/*/started" | head -1); [ -z "$marker" ] || break; sleep 0.05; done
[[ $marker =~ builder-([0-9]+) ]] || fail_setup "no build started"
builder_pid=$(get_node_pid builder "${BASH_REMATCH[1]}"); monitor_pid=$(pgrep -P "$builder_pid" | head -1); init_pid=$(pgrep -P "$monitor_pid") || fail_setup "no sandbox runs"
is_control || { kill -STOP "$builder_pid" "$monitor_pid" "$init_pid"; sleep 6; kill -CONT "$init_pid" "$monitor_pid" "$builder_pid"; }
wait $publish_pid; sleep 3; hearth -q why checked 2>&1 | tail -12
report_comparison "signed failures" 0 "$(count_signed_failures checked)"
