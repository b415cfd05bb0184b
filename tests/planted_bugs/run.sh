#!/usr/bin/env bash
# Shows that the checkers of `hearth-bench faults` detect real bugs. For each patch here, or each one
# named as an argument, it builds a patched copy of HEAD in a temporary directory and runs seeds
# until the checker of the patch's promise fails. The working tree is never patched.
set -euo pipefail

max_seed=5
patch_directory=$(realpath "$(dirname "$0")")
patches=("$@")
[ $# -gt 0 ] || patches=("$patch_directory"/*.patch)
work_directory=$(mktemp -d)
trap 'chmod -R u+w "$work_directory"; rm -rf "$work_directory"' EXIT
source_directory=$work_directory/source
mkdir "$source_directory"
git -C "$patch_directory/../.." archive HEAD | tar -x -C "$source_directory"
export CARGO_TARGET_DIR=$work_directory/target

undetected_count=0
for patch in "${patches[@]}"; do
  name=$(basename "$patch" .patch)
  promise=$(sed -n 's/^Promise: //p' "$patch")
  patch --silent -p1 -d "$source_directory" <"$patch"
  (cd "$source_directory" && cargo build --quiet --release -p hearth-bench)
  patch --silent --reverse -p1 -d "$source_directory" <"$patch"
  is_detected=false
  for seed in $(seq "$max_seed"); do
    report=$work_directory/$name-$seed.json
    "$CARGO_TARGET_DIR/release/hearth-bench" faults --seed "$seed" --duration-seconds 12 \
      --fault "$(sed -n 's/^Faults: //p' "$patch")" --directory "$work_directory" \
      --report "$report" >"$work_directory/output" 2>&1 || true
    if jq -e ".violation_counts.$promise > 0" "$report" >/dev/null; then
      echo "$name: seed $seed breaks $promise $(jq -c .violation_counts "$report")"
      jq -r "first(.violations[] | select(startswith(\"$promise\")))[:240] | \"  \" + ." "$report"
      is_detected=true
      break
    fi
  done
  if ! $is_detected; then
    echo "$name: NOT DETECTED in $max_seed seeds"
    undetected_count=$((undetected_count + 1))
  fi
done
[ "$undetected_count" -eq 0 ]
