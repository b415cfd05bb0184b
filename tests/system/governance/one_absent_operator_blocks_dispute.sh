#!/bin/bash
# Promises: B4 ("its acceptance never hinges on one builder"), B7, S8 ("dependents keep building").
# Trigger: one of five operators is offline. 12 packages each give one of two outputs at random.
# Expected: each is accepted or bound as local within 150 s. Repeated runs of the four online operators would show that
#   it does not reproduce.
# Got: those whose four votes split 2:2 stay `building`, with every slot idle, until that one operator returns.
# CONTROL=1 keeps all five online. OPERATOR_COUNT=4 shows the same for a split of 2:1.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators "${OPERATOR_COUNT:-5}"
is_control || stop_node builder 0
for index in $(seq 12); do
  write_package "$WORK/collection" "library-$index" 1 \
    'synthetic = { cpu_ms = 0, output_bytes = 100, nondeterminism_probability = 0.5, nondeterminism_kind = "two_valued" }'
  write_package "$WORK/collection" "application-$index" 1 "build_dependencies = [\"library-$index\"]" \
    'synthetic = { cpu_ms = 0, output_bytes = 100, embedded_dependencies = [] }'
done
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --timeout 150 >/dev/null; exit_status=$? duration=$SECONDS
hearth status --channel staging; get_scheduler_status 0; echo
echo "publish --wait: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ] || exit 1
