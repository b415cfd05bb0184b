# shellcheck shell=bash
# Runs the nodes of ./network, as `hearth network create` and `operator add-builder` lay them out.

node_pids=()

list_addresses() {
  sed -n 's/^listen = "\(.*\)"/\1/p' network/"$1"-*/config.toml
}

# Starts every node of the roles "$@", and waits until each one that listens is healthy.
start_nodes() {
  local role config address
  for role in "$@"; do
    for config in network/"$role"-*/config.toml; do
      "$HEARTH" node "$role" --config "$config" >>nodes.log 2>&1 &
      node_pids+=($!)
    done
    for address in $(list_addresses "$role"); do
      wait_until curl -fsS "http://$address/health"
    done
  done
}

stop_nodes() {
  kill "${node_pids[@]}"
  wait "${node_pids[@]}" || true
  node_pids=()
}

publish_recipes() {
  "$HEARTH" --home publisher publish recipes --channel stable --wait --timeout 120 \
    --key-file network/keys/publisher.key
}
