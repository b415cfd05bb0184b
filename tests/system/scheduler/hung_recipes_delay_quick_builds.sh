#!/bin/bash
# Promise: B4, by the bound of `hearth-bench liveness`, in virtual time.
# Trigger: seeds in which recipes that hang hold every slot that a quick build needs. A change to the planner can move the failures to other seeds.
# Expected: no violation.
# Got: each misses the bound. See journal/bugs/scheduler/hung_recipes_delay_quick_builds.md.
# CONTROL=1 runs the next seed of each.
violation_count=0
for seed in 20022798 216538; do
  mode=(); [ "$seed" = 216538 ] && mode=(--extended-faults)
  count=$(hearth-bench liveness --first-seed $((seed + ${CONTROL:-0})) --seed-count 1 "${mode[@]}" | jq .violation_count)
  [ -n "$count" ] || { echo "set-up error: seed $seed gave no report"; exit 2; }
  violation_count=$((violation_count + count))
done
echo "$violation_count of 2 seeds miss the bound"
[ "$violation_count" = 0 ]
