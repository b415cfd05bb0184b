#!/usr/bin/env bash
# Checks a running mirror's files with zstd, b3sum and nix-store, and fetches them through a cache.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"

work_directory=$(mktemp -d)
cache_pid=
clean_up() {
  [ -z "$cache_pid" ] || kill "$cache_pid"
  "$HEARTH" devnet down --directory "$work_directory/network" || true
  rm -rf "$work_directory"
}
trap clean_up EXIT
cd "$work_directory"

"$HEARTH" devnet up --directory network >/dev/null
read_mirror_field() {
  jq -r "first(.nodes[] | select(.role == \"mirror\")).$1" network/devnet.json
}
mkdir copy
(cd "$(read_mirror_field data_directory)" && cp --parents blobs/*/* "$work_directory/copy")

blob_count=0
for file in copy/blobs/*/*; do
  id=$(basename "$file")
  [ "$(zstd -dcq <"$file" | b3sum --no-names)" = "$id" ]
  zstd -dcq <"$file" | nix-store --restore "restored-$id"
  [ "$("$HEARTH" hash "restored-$id")" = "$id" ]
  blob_count=$((blob_count + 1))
done
[ "$blob_count" -gt 0 ]

start_cache() {
  [ -z "$cache_pid" ] || { kill "$cache_pid" && wait "$cache_pid"; }
  printf 'listen = "127.0.0.1:0"\ndata_directory = "cache"\nupstream = ["%s"]\n' "$1" >cache.toml
  : >cache.log
  "$HEARTH" node cache --config cache.toml 2>cache.log &
  cache_pid=$!
  for _ in $(seq 300); do
    cache_url=$(grep -o 'http://127.0.0.1:[0-9]*' cache.log) && break
    sleep 0.1
  done
}
start_cache "$(read_mirror_field url)"
mkdir unpacked
"$HEARTH_BENCH" fetch copy --source "$cache_url" --output-directory unpacked >/dev/null
for tree in unpacked/*; do
  [ "$(nix-store --dump "$tree" | b3sum --no-names)" = "$(basename "$tree")" ]
done
diff -r copy/blobs cache/blobs

# The cache also passes evidence through, so it can be the only source.
"$HEARTH" --home client init --trust-file network/trust.toml --source "$cache_url" --no-mirrors
"$HEARTH" --home client install hello
start_cache "$(read_mirror_field data_directory)"
"$HEARTH" --home other init --trust-file network/trust.toml --source "$cache_url" --no-mirrors
"$HEARTH" --home other install hello
echo "$blob_count blobs agree with zstd, b3sum and nix-store, directly and through a cache"
