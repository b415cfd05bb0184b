#!/bin/bash
# CI: skipped, a change to the planner can move the failures to other seeds
# Promise: B4, by the bound of `hearth-bench liveness --extended-faults`, in virtual time.
# Trigger: two seeds with broken machines and false reports.
# Expected: no violation.
# Got: the runs in progress of one action are overdue, and none is queued. See journal/spare-runs.md.
# CONTROL=1 runs the next seed of each.
violation_count=0
for seed in 32019120 32019205; do
  count=$(hearth-bench liveness --first-seed $((seed + ${CONTROL:-0})) --seed-count 1 --extended-faults --replica-count 5 | jq .violation_count)
  [ -n "$count" ] || { echo "set-up error: seed $seed gave no report"; exit 2; }
  violation_count=$((violation_count + count))
done
echo "$violation_count of 2 seeds miss the bound"
[ "$violation_count" = 0 ]
