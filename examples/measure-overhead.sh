#!/bin/bash
# Usage: measure-overhead.sh COLLECTION PACKAGE...
#
# Builds each package $REPEAT_COUNT times in each profile, alternately. Prints one line for each
# build: the package, the profile, the seconds and the output's id.
set -euo pipefail

collection=${1:?usage: measure-overhead.sh COLLECTION PACKAGE...}
shift
for package in "$@"; do
  for _ in $(seq "${REPEAT_COUNT:-3}"); do
    for profile in isolated sealed; do
      options=(--rebuild --json --quiet)
      if [ $profile = isolated ]; then options+=(--isolated); fi
      "${HEARTH:-hearth}" build "$collection" "$package" "${options[@]}" |
        jq -r --arg profile $profile '.[0] | [.name, $profile, .build_seconds[0], .output.id] | @tsv'
    done
  done
done
