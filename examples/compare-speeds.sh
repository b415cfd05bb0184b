#!/bin/bash
# Usage: compare-speeds.sh COLLECTION PACKAGE
#
# Builds the package on every CPU, on one, and on one while the build is given a quarter of the time
# or less. Prints the seconds and the output's id of each build, and fails if the ids differ.
set -euo pipefail

collection=$1 package=${2:?usage: compare-speeds.sh COLLECTION PACKAGE}
cpu=$(grep -oP 'Cpus_allowed_list:\s*\K[0-9]+' /proc/self/status)
spinner_pids=()
trap 'kill "${spinner_pids[@]}" 2> /dev/null' EXIT

# Runs the build through the command prefix in the arguments.
build_package() {
  "$@" "${HEARTH:-hearth}" build "$collection" "$package" --rebuild --json --quiet |
    jq -r '.[0] | [.build_seconds[0], .output.id] | @tsv' | tee /dev/stderr | cut -f 2
}

parallel_id=$(build_package env)
single_id=$(build_package taskset -c "$cpu")
for _ in 1 2 3; do
  # The kernel may share a CPU between sessions first.
  setsid taskset -c "$cpu" sh -c 'while :; do :; done' &
  spinner_pids+=($!)
done
slowed_id=$(build_package taskset -c "$cpu")
[ "$parallel_id $parallel_id" = "$single_id $slowed_id" ]
