#!/usr/bin/env bash
# Needs: host network
# Checks the log against aics-witness, an independent C2SP tlog-witness server: the witness cosigns
# a growing log across a leader restart, and a client policy that requires it installs.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"

work_directory=$(mktemp -d)
devnet=$work_directory/devnet
pids=()
clean_up() {
  kill "${pids[@]}" 2>/dev/null || true
  wait
  tail -n 20 "$work_directory"/*.log || true
  "$HEARTH" devnet down --directory "$devnet" >/dev/null || true
  rm -rf "$work_directory"
}
trap clean_up EXIT

# aics-witness needs Python 3.12.
if python3 -c 'import sys; sys.exit(sys.version_info < (3, 12))'; then
  python3 -m venv "$work_directory/python"
else
  micromamba create --quiet --yes --prefix "$work_directory/python" --channel conda-forge python=3.12 pip >/dev/null
fi
"$work_directory/python/bin/pip" install --quiet --root-user-action=ignore aics-witness==0.1.0
witness=$work_directory/python/bin/aics-witness
export AICS_WITNESS_CONFIG=$work_directory/witness/witness.json HEARTH_HOME=$work_directory/home

"$HEARTH" devnet up --directory "$devnet" >/dev/null
list_replicas() { jq -r ".nodes[] | select(.role == \"log\") | .$1" "$devnet/devnet.json"; }
mapfile -t urls < <(list_replicas url)
origin=$(curl -fsS "${urls[0]}/checkpoint" | sed -n 1p)

witness_key=$("$witness" init --name witness.example.org/hearth | grep -o 'witness\.example\.org/hearth+[^ ]*' | tail -n 1)
for key in $("$HEARTH" network verifier-keys --trust-file "$devnet/trust.toml"); do
  "$witness" add-log --origin "$origin" --vkey "$key" >/dev/null
done
port=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
"$witness" serve --listen "127.0.0.1:$port" >"$work_directory/witness.log" 2>&1 &
pids+=($!)
wait_until curl -fsS "http://127.0.0.1:$port/healthz"

printf '[checkpoint]\ncosigners = ["%s"]\n' "$witness_key" >"$work_directory/policy.toml"
"$HEARTH" init --trust-file "$devnet/trust.toml" --channel stable --policy "$work_directory/policy.toml"
if "$HEARTH" install hello 2>"$work_directory/error"; then
  report_failure "a checkpoint without the required cosignature was accepted"
fi
grep -F "cosigners" "$work_directory/error"

restart_replicas() {
  kill "${replica_pids[@]}"
  for pid in "${replica_pids[@]}"; do wait_until has_exited "$pid"; done
  replica_pids=()
  for config in "${configs[@]}"; do
    "$HEARTH" node log --config "$config" 2>>"$work_directory/replicas.log" &
    replica_pids+=($!)
  done
  pids=("${pids[0]}" "${replica_pids[@]}")
  wait_until curl -fsS "${urls[0]}/checkpoint"
}
mapfile -t replica_pids < <(list_replicas pid)
mapfile -t configs < <(list_replicas data_directory | sed 's|/data$|/config.toml|')
for config in "${configs[@]}"; do
  printf '\n[[options.cosigners]]\nurl = "http://127.0.0.1:%s"\nkey = "%s"\n' "$port" "$witness_key" >>"$config"
done

# The second leader does not know the witness's size, and learns it from a 409.
witnessed_checkpoint_url=http://127.0.0.1:$port/$(printf %s "$origin" | sha256sum | cut -d ' ' -f 1)/checkpoint
is_witness_current() {
  [ "$(curl -fsS "$witnessed_checkpoint_url" | sed -n 1,3p)" = "$(curl -fsS "${urls[1]}/checkpoint" | sed -n 1,3p)" ]
}
mkdir "$work_directory/collection"
for version in 1 2; do
  restart_replicas
  printf '[[package]]\nname = "p"\nversion = "%d"\nsynthetic = { cpu_ms = 0, output_bytes = 100 }\n' "$version" \
    >"$work_directory/collection/packages.toml"
  "$HEARTH" publish --channel staging --key-file "$devnet/keys/publisher.key" "$work_directory/collection"
  "$HEARTH" status --channel staging --wait --timeout 120
  wait_until is_witness_current
done
wait_until "$HEARTH" install hello
echo "aics-witness cosigned size $(curl -fsS "$witnessed_checkpoint_url" | sed -n 2p), and the client required it"
