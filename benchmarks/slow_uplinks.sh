#!/usr/bin/env bash
# Rolls out 40 outputs of 30 MB and one of 1.5 GB over slow uplinks. The caller starts the nodes and
# limits their links. docs/benchmarks.md describes the steps. It needs `hearth`, `jq` and `curl`.
#
#   slow_uplinks.sh create DIRECTORY SERVER_HOST MIRROR_HOST...
#   slow_uplinks.sh admit DIRECTORY BUILDER_COUNT
#   slow_uplinks.sh measure DIRECTORY BUILDER_HOST=UPLINK_MBIT_S...
set -euo pipefail

SMALL_OUTPUT_COUNT=${SMALL_OUTPUT_COUNT:-40}
SMALL_OUTPUT_BYTES=${SMALL_OUTPUT_BYTES:-30000000}
LARGE_OUTPUT_BYTES=${LARGE_OUTPUT_BYTES:-1500000000}
BUILDER_PORT=7800

# shellcheck source=benchmarks/lib/network.sh
source "$(dirname "$0")/lib/network.sh"

# Admits one operator for each builder, and writes builder-1, builder-2 and so on.
admit_operators() {
  local index
  create_roster "$1" 2
  submit_roster
  for index in $(seq "$1"); do create_builder "$index" 2; done
}

format_recipe() {
  printf '[[package]]\nname = "%s"\nversion = "%s"\nsynthetic = { cpu_ms = 1000, output_bytes = %s }\n' "$1" "$$" "$2"
}

measure_rollout() {
  local names name initial_run_count installable_seconds install_status=0
  mapfile -t names < <(seq -f 'small-%g' "$SMALL_OUTPUT_COUNT")
  mkdir -p "$directory/collection"
  {
    format_recipe large "$LARGE_OUTPUT_BYTES"
    for name in "${names[@]}"; do format_recipe "$name" "$SMALL_OUTPUT_BYTES"; done
  } >"$directory/collection/packages.toml"
  [ -d "$HEARTH_HOME" ] || hearth -q init --trust-file "$HEARTH_TRUST_FILE" --channel stable >&2
  initial_run_count=$(count_runs "${@%=*}")
  SECONDS=0
  hearth -q publish "$directory/collection" --channel stable --key-file "$directory"/keys/publisher*.key \
    --wait --timeout 1200 >&2
  installable_seconds=$SECONDS
  hearth -q install large "${names[@]}" >/dev/null || install_status=$?
  jq -n --argjson installable_seconds "$installable_seconds" --argjson install_status "$install_status" \
    --argjson install_seconds $((SECONDS - installable_seconds)) \
    --argjson run_count $(($(count_runs "${@%=*}") - initial_run_count)) \
    --argjson largest_bytes "$LARGE_OUTPUT_BYTES" \
    --argjson total_bytes $((LARGE_OUTPUT_BYTES + SMALL_OUTPUT_COUNT * SMALL_OUTPUT_BYTES)) '
    ($ARGS.positional | map(split("=")[1] | tonumber * 125000)) as $rates |
    {$installable_seconds, upload_bound_seconds: [$largest_bytes / ($rates | max), $total_bytes / ($rates | add)] | max,
     $run_count, $install_status, $install_seconds}' --args "$@"
}

directory=$(realpath -m "${2:?expected a step and DIRECTORY}")
export HEARTH_HOME=$directory/home HEARTH_TRUST_FILE=$directory/trust.toml
case $1 in
  create)
    mapfile -t mirror_urls < <(printf 'http://%s:7600\n' "${@:4}")
    create_network "$3" "${mirror_urls[@]}"
    ;;
  admit) admit_operators "$3" ;;
  measure) measure_rollout "${@:3}" ;;
  *) echo "unknown step $1: expected create, admit or measure" >&2 && exit 2 ;;
esac
