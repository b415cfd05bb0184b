#!/usr/bin/env bash
# Tier: timed
# Cores: 6
# Runs load with random faults, and checks the five promises. Usage: faults.sh [FIRST LAST [JOBS]]
set -euo pipefail

first_seed=${1:-1} last_seed=${2:-3} job_count=${3:-1}
# shellcheck disable=SC2016 # The inner shell expands these.
run_seed='output=$("$HEARTH_BENCH" faults --seed "$0" --duration-seconds 15 2>&1) || {
  printf "seed %s FAILED\n%s\n" "$0" "$output"
  exit 1
}
echo "seed $0:$(grep -E "\"(fault_count|operation_count|catch_up_max_ms|completion_ms)\"" <<<"$output" | tr -d "\n\"")"'
seq "$first_seed" "$last_seed" | xargs -n 1 -P "$job_count" bash -c "$run_seed"
