#!/bin/bash
# CI: required
# Trigger: a builder runs where user namespaces are forbidden, so it can run no command.
# Expected: its /health fails and names the sandbox.
# CONTROL=1 allows user namespaces, and expects a healthy builder.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
stop_node builder 0 TERM
config_file=$(get_node_directory builder 0)/config.toml
sed -i '/^listen/d; 1i listen = "127.0.0.1:7999"' "$config_file"
prefix=(unshare --user --map-root-user sh -c 'echo 0 >/proc/sys/user/max_user_namespaces && exec "$@"' limit)
expected="the sandbox's probe fails"
is_control && prefix=() expected=ok
"${prefix[@]}" hearth node builder --config "$config_file" 2>"$WORK/builder.log" &
EXTRA_PIDS+=($!)
fetch_health() { curl -s -m 5 http://127.0.0.1:7999/health; }
has_expected_health() { [[ $(fetch_health) == "$expected"* ]]; }
wait_until 20 has_expected_health || report_bug "/health says: $(fetch_health)"
report_pass "/health says: $(fetch_health)"
