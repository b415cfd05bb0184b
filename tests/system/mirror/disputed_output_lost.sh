#!/bin/bash
# Every output of a disputed action is lost before one is stored as provisional: the mirrors are down and the
# builders restart. Its dependents are never built, so a waiver cannot install them.
# Promise: V10. CONTROL=1 stops no node.
# shellcheck disable=SC2015,SC2086,SC2317,SC2329
set -u
WORK=$(mktemp -d); NET=$WORK/net; EXTRA_PIDS=()
export HEARTH_HOME=$WORK/home HEARTH_TRUST_FILE=$NET/trust.toml HEARTH_PUBLISHER_KEY_FILE=$NET/keys/publisher.key
clean_up() {
  for pid in "${EXTRA_PIDS[@]}"; do kill -9 "$pid" 2>/dev/null; wait "$pid" 2>/dev/null; done
  hearth devnet --directory "$NET" down >/dev/null 2>&1
  chmod -R u+rwx "$WORK" 2>/dev/null; rm -rf "$WORK"
}
trap clean_up EXIT
start_network() { hearth -q devnet --directory "$NET" up "$@" >/dev/null 2>&1 && hearth -q init --trust-file "$NET/trust.toml" --channel stable >/dev/null 2>&1 || exit 2; }
get_node_field() { jq -r "[.nodes[] | select(.role == \"$1\")][$2].$3" "$NET/devnet.json"; }
stop_node() { local pid; pid=$(cat "$WORK/$1-$2.pid" 2>/dev/null || get_node_field "$1" "$2" pid); kill -9 "$pid"; wait "$pid" 2>/dev/null; sleep 0.2; }
start_node() { hearth node "$1" --config "$NET/nodes/$1-$2/config.toml" >>"$NET/nodes/$1-$2/node.log" 2>&1 & EXTRA_PIDS+=($!); echo $! >"$WORK/$1-$2.pid"; }

start_network
COLLECTION=$WORK/collection; mkdir "$COLLECTION"
cat >"$COLLECTION/packages.toml" <<'TOML'
[[package]]
name = "documents"
version = "1"
synthetic = { cpu_ms = 0, output_bytes = 100, nondeterminism_probability = 1.0, nondeterminism_kind = "unique" }
[[package]]
name = "application"
version = "1"
build_dependencies = ["documents"]
synthetic = { cpu_ms = 0, output_bytes = 100 }
TOML
hearth --json roster show | jq -r '.operators[] | "[[waivers]]\nroot_key = \"\(.root_key)\""' >"$WORK/policy.toml"
if [ -z "${CONTROL:-}" ]; then for index in 0 1 2; do stop_node mirror $index; done; fi
hearth -q publish "$COLLECTION" --channel stable; sleep 15
if [ -z "${CONTROL:-}" ]; then
  for index in 0 1 2 3 4; do stop_node builder $index; start_node builder $index; done
  for index in 0 1 2; do start_node mirror $index; done
  sleep 50
fi
hearth status
for package in application documents; do
  hearth -q install $package --policy "$WORK/policy.toml" || { echo "the waived install of $package exited $?"; exit 1; }
done
echo "both waived installs succeed 50 s after every node returned"
