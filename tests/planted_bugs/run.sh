#!/usr/bin/env bash
# Shows that the checks detect real bugs. For each patch here, or each one named as an argument, it
# builds a patched copy of HEAD in a temporary directory. The working tree is never patched. A patch
# names the arguments of the `cargo test` that must fail (`Test:`), the checker of `hearth-bench faults`
# that must fail under some seed (`Promise:` and `Faults:`), or a scenario of `hearth-simulation` (`Scenario:`).
set -euo pipefail

max_seed=5
max_simulation_seed=300
patch_directory=$(realpath "$(dirname "$0")")
patches=("$@")
[ $# -gt 0 ] || patches=("$patch_directory"/*.patch)
work_directory=$(mktemp -d)
trap 'chmod -R u+w "$work_directory"; rm -rf "$work_directory"' EXIT
source_directory=$work_directory/source
mkdir "$source_directory"
git -C "$patch_directory/../.." archive HEAD | tar -x -C "$source_directory"
export CARGO_TARGET_DIR=$work_directory/target

# Whether a test of `cargo test "$@"` fails. A patch that does not compile is not detected.
detect_by_test() {
  cargo test "$@" >"$work_directory/output" 2>&1 || true
  grep '^test .* FAILED$' "$work_directory/output" || { tail "$work_directory/output" && false; }
}

# Whether the checker of promise "$1" fails under the faults "$2".
detect_by_faults() {
  local seed report=$work_directory/report.json
  cargo build --quiet --release -p hearth-bench || return
  for seed in $(seq "$max_seed"); do
    rm -f "$report"
    "$CARGO_TARGET_DIR/release/hearth-bench" faults --seed "$seed" --duration-seconds 12 \
      --fault "$2" --directory "$work_directory" --report "$report" >"$work_directory/output" 2>&1 || true
    if jq -e ".violation_counts.$1 > 0" "$report" >/dev/null; then
      echo "seed $seed breaks $1 $(jq -c .violation_counts "$report")"
      jq -r "first(.violations[] | select(startswith(\"$1\")))[:240] | \"  \" + ." "$report"
      return
    fi
  done
  false
}

# Whether a seed of the simulation's scenario "$1" finds a violation.
detect_by_simulation() {
  cargo build --quiet --release -p hearth-simulation || return
  # The status 255 stops xargs.
  # shellcheck disable=SC2016 # The inner shell expands these.
  seq "$max_simulation_seed" | xargs -n 1 -P "$(nproc)" bash -c '"$0" --directory "$1" --scenario "$2" --scenario-count 1 --seed "$3" || exit 255' \
    "$CARGO_TARGET_DIR/release/hearth-simulation" "$work_directory" "$1" >"$work_directory/output" 2>/dev/null || true
  jq -ser 'first(.[] | select(.violation_count > 0)) | "seed \(.seed)\n  \(.violations[-1][:240])"' "$work_directory/output"
}

undetected_count=0
for patch in "${patches[@]}"; do
  read -ra test_arguments <<<"$(sed -n 's/^Test: //p' "$patch")"
  detect=(detect_by_test "${test_arguments[@]}")
  scenario=$(sed -n 's/^Scenario: //p' "$patch")
  if [ -n "$scenario" ]; then
    detect=(detect_by_simulation "$scenario")
  elif [ ${#test_arguments[@]} -eq 0 ]; then
    detect=(detect_by_faults "$(sed -n 's/^Promise: //p' "$patch")" "$(sed -n 's/^Faults: //p' "$patch")")
  fi
  printf '%s: ' "$(basename "$patch" .patch)"
  patch --silent -p1 -d "$source_directory" <"$patch"
  if ! (cd "$source_directory" && "${detect[@]}"); then
    echo "NOT DETECTED"
    undetected_count=$((undetected_count + 1))
  fi
  patch --silent --reverse -p1 -d "$source_directory" <"$patch"
done
[ "$undetected_count" -eq 0 ]
