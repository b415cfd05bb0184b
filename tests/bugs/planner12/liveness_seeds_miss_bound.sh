#!/bin/bash
# Promise: B4, by the bound of `hearth-bench liveness`, in virtual time.
# Trigger: seeds with a few operators, and hung builds or a broken machine. A change to the planner can move the failures to other seeds.
# Expected: no violation. See journal/bugs/planner12-extended_liveness_faults.md.
# CONTROL=1 runs the next seed of each.
violation_count=0
for seed in 14021891 20869 22656 23945 24461 27103 27108; do
  mode=(--extended-faults); [ "$seed" = 14021891 ] && mode=()
  count=$(hearth-bench liveness --first-seed $((seed + ${CONTROL:-0})) --seed-count 1 "${mode[@]}" | jq .violation_count)
  [ -n "$count" ] || { echo "set-up error: seed $seed gave no report"; exit 2; }
  violation_count=$((violation_count + count))
done
echo "$violation_count of 7 seeds miss the bound"
[ "$violation_count" = 0 ]
