#!/bin/bash
# Promise: B4, by the bound of `hearth-bench liveness --extended-faults`, in virtual time.
# Trigger: seeds with broken machines and false reports. A change to the planner can move the failures to other seeds.
# Expected: no violation.
# Got: each missed the bound. See journal/bugs/scheduler/extended_seeds_miss_bound.md.
# CONTROL=1 runs the next seed of each.
violation_count=0
for seed in 103647 115505 116856 117067; do
  mode=(--machine-cuts --replica-count 5); [ "$seed" = 103647 ] && mode=()
  count=$(hearth-bench liveness --first-seed $((seed + ${CONTROL:-0})) --seed-count 1 --extended-faults "${mode[@]}" | jq .violation_count)
  [ -n "$count" ] || { echo "set-up error: seed $seed gave no report"; exit 2; }
  violation_count=$((violation_count + count))
done
echo "$violation_count of 4 seeds miss the bound"
[ "$violation_count" = 0 ]
