#!/usr/bin/env bash
# Checks that every scheduled action gets a verdict on 200 random networks under faults, in virtual time.
# Each mode runs under version 0 of the rules, and under the latest.
set -euo pipefail
check_modes() {
  local command=(nice "${HEARTH_BENCH:-target/release/hearth-bench}" liveness --seed-count 200 "$@")
  "${command[@]}"
  "${command[@]}" --extended-faults
  "${command[@]}" --extended-faults --machine-cuts
}
check_modes
check_modes --replica-count 5
