#!/usr/bin/env bash
# Runs the real nodes in virtual time under the faults of each seed, and checks the five promises.
# It then repeats the first seed, which must give the same trace. Without arguments, it also runs the seeds that have found a bug.
# Usage: simulation.sh [FIRST LAST [JOBS]]
set -euo pipefail

first_seed=${1:-1} last_seed=${2:-2} job_count=${3:-1}
regression_seeds=()
[ $# -gt 0 ] || regression_seeds=(1168 2026)
bench=${HEARTH_BENCH:-target/release/hearth-bench}
export HEARTH_SIMULATION=${HEARTH_SIMULATION:-${bench%/*}/hearth-simulation}
reports=$(mktemp -d)
trap 'rm -r "$reports"' EXIT

run_seed() {
  local seed=$1 report=$2/$1
  if "$HEARTH_SIMULATION" --seed "$seed" >"$report"; then
    jq -r '"seed \(.seed): \(.virtual_seconds) s, \(.scenarios | join(" ")), trace \(.trace_hash[:16])"' "$report"
  else
    echo "seed $seed FAILED with status $?: $(jq '{scenarios, violations, kept_directory}' "$report")"
    return 1
  fi
}
export -f run_seed

# shellcheck disable=SC2016 # The inner shell expands these.
{ seq "$first_seed" "$last_seed" && echo "${regression_seeds[@]}"; } | xargs -n 1 -P "$job_count" bash -c 'run_seed "$1" "$0"' "$reports"
mv "$reports/$first_seed" "$reports/first"
run_seed "$first_seed" "$reports"
diff "$reports/first" "$reports/$first_seed" || { echo "seed $first_seed did not repeat its run" && exit 1; }
