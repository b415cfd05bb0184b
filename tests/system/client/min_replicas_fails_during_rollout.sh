#!/bin/bash
# Promise: V9 (`[checkpoint]`), C2 (exit 4 means that every source is down, behind or corrupt), B6 (a rebuild must not stall other work).
# Trigger: a policy with `min_replicas = 4`, the example of docs/policy.md, while another channel is being built. No node has a fault.
# Expected: installs of a package that was accepted earlier succeed.
# Got: about half exit 4, because every mirror serves a checkpoint with only 3 signatures and the client does not wait.
# CONTROL=1 uses `min_replicas = 3` under the same load.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1; publish_collection stable
is_control && replica_count=3 || replica_count=4
printf '[checkpoint]\nmin_replicas = %s\n' $replica_count >"$WORK/policy.toml"
init_client --policy "$WORK/policy.toml"; sleep 5
run_setup_command install library
mkdir "$WORK/rollout"
for index in $(seq 4000); do
  printf '[[package]]\nname = "package-%s"\nversion = "1"\nsynthetic = { cpu_ms = 5, output_bytes = 100 }\n' "$index"
done >"$WORK/rollout/packages.toml"
run_publisher publish "$WORK/rollout" --channel staging >/dev/null || fail_setup publish
failure_count=0
for index in $(seq 60); do
  hearth -q install library --profile "profile-$index" >/dev/null 2>>"$WORK/errors" || failure_count=$((failure_count + 1)); sleep 0.1
done
head -4 "$WORK/errors"
[ $failure_count = 0 ] || report_bug "$failure_count of 60 installs failed with five healthy replicas"
report_pass "60 of 60 installs succeeded"
