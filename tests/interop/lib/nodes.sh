# shellcheck shell=bash
# Runs the nodes of ./network, as `hearth network create` and `operator add-builder` lay them out.

node_pids=()

# Starts every node of the roles "$@", and waits until each one that listens is healthy.
start_nodes() {
  local role config address
  for role in "$@"; do
    for config in network/"$role"-*/config.toml; do
      "$HEARTH" node "$role" --config "$config" >>nodes.log 2>&1 &
      node_pids+=($!)
    done
    while read -r address; do
      wait_until curl -fsS "http://$address/health"
    done < <(sed -n 's/^listen = "\(.*\)"/\1/p' network/"$role"-*/config.toml)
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
