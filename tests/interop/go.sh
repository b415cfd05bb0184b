#!/usr/bin/env bash
# Checks that Go's x/mod verifies the checkpoints, inclusion proofs and a consistency proof of every
# replica of a running log.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"

work_directory=$(mktemp -d)
devnet=$work_directory/devnet
trap '"$HEARTH" devnet down --directory "$devnet" >/dev/null || true; rm -rf "$work_directory"' EXIT

export GO111MODULE=off GOPATH=/usr/share/gocode GOCACHE=$work_directory/go-cache CGO_ENABLED=0
source_file=$(dirname "$0")/go/main.go
test -z "$(gofmt -l "$source_file")"
go vet "$source_file"
go build -o "$work_directory/check-log" "$source_file"

"$HEARTH" devnet up --directory "$devnet" >/dev/null
mapfile -t urls < <(jq -r '.nodes[] | select(.role == "log") | .url' "$devnet/devnet.json")
origin=$(sed -n 's/^origin = "\(.*\)"$/\1/p' "$devnet/trust.toml")
mapfile -t keys < <(grep -A3 -F '[[genesis.replicas]]' "$devnet/trust.toml" | sed -n 's/^key = "\(.*\)"$/\1/p')
curl -fsS "${urls[0]}/checkpoint" >"$work_directory/old-checkpoint"

# 150 packages take the log past two full tiles.
mkdir "$work_directory/collection"
for index in $(seq 150); do
  printf '[[package]]\nname = "p%d"\nversion = "1"\nsynthetic = { cpu_ms = 0, output_bytes = 100 }\n' "$index"
done >"$work_directory/collection/packages.toml"
export HEARTH_TRUST_FILE=$devnet/trust.toml
"$HEARTH" publish --channel staging --key-file "$devnet/keys/publisher.key" "$work_directory/collection"
"$HEARTH" status --channel staging --wait --timeout 120

for url in "${urls[@]}"; do
  "$work_directory/check-log" "$url" "$work_directory/old-checkpoint" "$origin" "${keys[@]}"
done

sed -i '2s/^/1/' "$work_directory/old-checkpoint"
if "$work_directory/check-log" "${urls[0]}" "$work_directory/old-checkpoint" "$origin" "${keys[@]}" 2>"$work_directory/error"; then
  report_failure "an altered checkpoint was accepted"
fi
grep -F 'invalid signature' "$work_directory/error"
