# shellcheck shell=bash disable=SC2154
# Founds a network on separate machines. The caller sets `directory` and HEARTH_TRUST_FILE.

# Writes a network whose five replicas and scheduler run on the host $1. The other arguments are the mirrors' URLs.
create_network() {
  local arguments=(--scheduler "http://$1:7500") port url
  for port in 740{1..5}; do arguments+=(--log "http://$1:$port"); done
  for url in "${@:2}"; do arguments+=(--mirror "$url"); done
  hearth -q network create --origin example.org/benchmark --directory "$directory" "${arguments[@]}"
}

# Writes the keys root-1.key to root-$1.key, and a roster in which each of those operators has the capacity $2.
create_roster() {
  local index
  for index in $(seq "$1"); do
    printf '[[operator]]\nname = "operator-%s"\nroot_key = "%s"\ncapacity = { %s-linux = %s }\n' "$index" \
      "$(hearth -q key generate "$directory/root-$index.key")" "$(uname -m)" "$2"
  done >"$directory/roster.toml"
}

submit_roster() {
  hearth roster propose "$directory/roster.toml" --output "$directory/proposal.json"
  hearth proposal sign "$directory/proposal.json" --key "$directory"/keys/curator*.key
  hearth proposal submit "$directory/proposal.json"
}

# Writes builder-$1 for the operator $1, with $2 slots. It serves its metrics on BUILDER_PORT.
create_builder() {
  hearth operator add-builder "$directory/builder-$1" --root-key "$directory/root-$1.key" --slots "$2"
  sed -i "1i listen = \"0.0.0.0:$BUILDER_PORT\"" "$directory/builder-$1/config.toml"
}

# Prints the number of runs that the builders on the hosts "$@" have started, whatever their result.
count_runs() {
  local host
  for host in "$@"; do curl -fsS "http://$host:$BUILDER_PORT/metrics"; done |
    awk '/^hearth_builder_(completed|abandoned|active)_runs/ { sum += $2 } END { print sum }'
}
