#!/bin/bash
# CI: required
# Promise: B4, by the bound of `hearth-bench liveness`, in virtual time.
# Trigger: seeds with a few operators, and hung builds or a broken machine. A change to the planner can move the failures to other seeds.
# Expected: no violation. See journal/bugs/scheduler/liveness_seeds_miss_bound.md.
# CONTROL=1 runs the next seed of each.
violation_count=0 seed_count=0
run_seeds() {
  local seed count
  for seed in $1; do
    count=$(hearth-bench liveness --first-seed $((seed + ${CONTROL:-0})) --seed-count 1 "${@:2}" | jq .violation_count)
    [ -n "$count" ] || { echo "set-up error: seed $seed gave no report"; exit 2; }
    [ "$count" = 0 ] || echo "seed $seed misses the bound: ${*:2}"
    violation_count=$((violation_count + count)) seed_count=$((seed_count + 1))
  done
}
run_seeds "14021891 17019126 20022798"
run_seeds "20854 20869 22797 23945 27103 27205 28220 216538" --extended-faults
run_seeds "20869 22656 23945 24461 27103 27108 53669 56173" --extended-faults --machine-cuts
run_seeds 45000 --extended-faults --replica-count 5
run_seeds "30923 35193 35857 204815" --extended-faults --machine-cuts --replica-count 5
echo "$violation_count of $seed_count seeds miss the bound"
[ "$violation_count" = 0 ]
