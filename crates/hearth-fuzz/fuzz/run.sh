#!/usr/bin/env bash
# Fuzzes each target, or those named, for SECONDS on one core each.
# Usage: run.sh SECONDS [TARGET...]
set -euo pipefail
cd "$(dirname "$0")"
seconds=$1
shift

all_targets=$(cargo run --quiet --manifest-path ../Cargo.toml --example write_seeds -- corpus)
targets=("$@")
if [ "$#" -eq 0 ]; then
  mapfile -t targets <<<"$all_targets"
fi
cp ../../../Cargo.lock .
cargo fuzz build --fuzz-dir . --sanitizer none --debug-assertions parsers
binary=${CARGO_TARGET_DIR:-target}/$(rustc --print host-tuple)/release/parsers

mkdir -p artifacts
declare -A pids
for target in "${targets[@]}"; do
  HEARTH_FUZZ_TARGET=$target "$binary" "corpus/$target" -max_total_time="$seconds" -max_len=20000 -timeout=20 \
    -rss_limit_mb=1024 -artifact_prefix="artifacts/$target-" >"artifacts/$target.log" 2>&1 &
  pids[$target]=$!
done
status=0
for target in "${!pids[@]}"; do
  wait "${pids[$target]}" || status=1
  echo "$target: $(grep -E 'DONE|Test unit written' "artifacts/$target.log")"
done
exit "$status"
