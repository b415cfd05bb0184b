#!/usr/bin/env bash
# Rolls out 40 outputs of 30 MB and one of 1.5 GB over slow uplinks. The caller starts the nodes and
# limits their links. docs/transfer.md describes the steps. It needs `hearth`, `jq` and `curl`.
#
#   slow_uplinks.sh create DIRECTORY SERVER_HOST MIRROR_HOST...
#   slow_uplinks.sh admit DIRECTORY BUILDER_COUNT
#   slow_uplinks.sh measure DIRECTORY BUILDER_HOST=UPLINK_MBIT_S...
set -euo pipefail

SMALL_OUTPUT_COUNT=${SMALL_OUTPUT_COUNT:-40}
SMALL_OUTPUT_BYTES=${SMALL_OUTPUT_BYTES:-30000000}
LARGE_OUTPUT_BYTES=${LARGE_OUTPUT_BYTES:-1500000000}
BUILDER_PORT=7800

# Writes a network whose five replicas and scheduler run on one host.
create_network() {
  local arguments=(--scheduler "http://$1:7500") port host
  for port in 740{1..5}; do arguments+=(--log "http://$1:$port"); done
  for host in "${@:2}"; do arguments+=(--mirror "http://$host:7600"); done
  hearth -q network create --origin example.org/slow-uplinks --directory "$directory" "${arguments[@]}"
}

# Admits one operator for each builder, and writes builder-1, builder-2 and so on.
admit_operators() {
  local index
  for index in $(seq "$1"); do
    printf '[[operator]]\nname = "operator-%s"\nroot_key = "%s"\ncapacity = { %s-linux = 2 }\n' "$index" \
      "$(hearth -q key generate "$directory/root-$index.key")" "$(uname -m)"
  done >"$directory/roster.toml"
  hearth roster propose "$directory/roster.toml" --output "$directory/proposal.json"
  hearth proposal sign "$directory/proposal.json" --key "$directory"/keys/curator*.key
  hearth proposal submit "$directory/proposal.json"
  for index in $(seq "$1"); do
    hearth operator add-builder "$directory/builder-$index" --root-key "$directory/root-$index.key" --slots 2
    sed -i "1i listen = \"0.0.0.0:$BUILDER_PORT\"" "$directory/builder-$index/config.toml"
  done
}

# Prints the number of runs that the builders have started, whatever their result.
count_runs() {
  local builder
  for builder in "$@"; do curl -fsS "http://${builder%=*}:$BUILDER_PORT/metrics"; done |
    awk '/^hearth_builder_(completed|abandoned|active)_runs/ { sum += $2 } END { print sum }'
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
  initial_run_count=$(count_runs "$@")
  SECONDS=0
  hearth -q publish "$directory/collection" --channel stable --key-file "$directory"/keys/publisher*.key \
    --wait --timeout 1200 >&2
  installable_seconds=$SECONDS
  hearth -q install large "${names[@]}" >/dev/null || install_status=$?
  jq -n --argjson installable_seconds "$installable_seconds" --argjson install_status "$install_status" \
    --argjson install_seconds $((SECONDS - installable_seconds)) \
    --argjson run_count $(($(count_runs "$@") - initial_run_count)) \
    --argjson largest_bytes "$LARGE_OUTPUT_BYTES" \
    --argjson total_bytes $((LARGE_OUTPUT_BYTES + SMALL_OUTPUT_COUNT * SMALL_OUTPUT_BYTES)) '
    ($ARGS.positional | map(split("=")[1] | tonumber * 125000)) as $rates |
    {$installable_seconds, upload_bound_seconds: [$largest_bytes / ($rates | max), $total_bytes / ($rates | add)] | max,
     $run_count, $install_status, $install_seconds}' --args "$@"
}

directory=$(realpath -m "${2:?expected a step and DIRECTORY}")
export HEARTH_HOME=$directory/home HEARTH_TRUST_FILE=$directory/trust.toml
case $1 in
  create) create_network "${@:3}" ;;
  admit) admit_operators "$3" ;;
  measure) measure_rollout "${@:3}" ;;
  *) echo "unknown step $1: expected create, admit or measure" >&2 && exit 2 ;;
esac
