#!/usr/bin/env bash
# Checks that every scheduled action gets a verdict on $1 (default: 200) random networks under faults, in virtual time.
# Each mode runs under version 0 of the rules, under the latest, and under the latest with lagging slices.
set -euo pipefail
seed_count=${1:-200}
check_modes() {
  local command=(nice "${HEARTH_BENCH:-target/release/hearth-bench}" liveness --seed-count "$seed_count" "$@")
  "${command[@]}"
  "${command[@]}" --extended-faults
  "${command[@]}" --extended-faults --machine-cuts
}
check_modes
check_modes --replica-count 5
check_modes --replica-count 5 --lagging-slices
