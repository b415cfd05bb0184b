# Shared helpers: a devnet in a temporary directory, and recipe writers.
. "$(dirname "${BASH_SOURCE[0]}")/harness.sh"
export HEARTH_TRUST_FILE=$NET/trust.toml HEARTH_PUBLISHER_KEY_FILE=$NET/keys/publisher.key
clean_up() {
  for pid in "${EXTRA_PIDS[@]}"; do kill -9 "$pid" 2>/dev/null; wait "$pid" 2>/dev/null; done
  hearth devnet --directory "$NET" down >/dev/null 2>&1
  chmod -R u+rwx "$WORK" 2>/dev/null; rm -rf "$WORK"
}
trap clean_up EXIT
start_network() {
  hearth -q devnet --directory "$NET" up "$@" >/dev/null 2>&1 || fail_setup "devnet up $*"
  hearth -q init --trust-file "$NET/trust.toml" --channel stable >/dev/null 2>&1 || fail_setup "init"
}
start_node() {
  hearth node "$1" --config "$NET/nodes/$1-$2/config.toml" >>"$NET/nodes/$1-$2/node.log" 2>&1 &
  EXTRA_PIDS+=($!); echo $! >"$WORK/$1-$2.pid"
}
get_scheduler_status() { curl -s -m 2 "$(get_node_field scheduler "$1" url)/v1/status"; }
# Runs the command until it succeeds. Returns 1 after a timeout of $1 seconds.
wait_until() { local deadline=$((SECONDS + $1)); until "${@:2}"; do [ "$SECONDS" -lt "$deadline" ] || return 1; sleep 0.3; done; }
# Arguments: channel, package.
get_package_status() { hearth --json status "$2" --channel "$1" 2>/dev/null | jq -r .package.status; }
has_package_status() { [ "$(get_package_status "$1" "$2")" = "$3" ]; }
# Writes the package `root` to the collection $1: the host's shell and the named programs, with their shared libraries.
write_root_package() {
  local directory=$1/sources/root program library; mkdir -p "$directory/bin"
  for program in sh "${@:2}"; do
    cp -L "$(type -P "$program")" "$directory/bin/"
    for library in $(ldd "$(type -P "$program")" | grep -o '/[^ ]*'); do cp -Ln --parents "$library" "$directory" 2>/dev/null; done
  done
  printf '[[package]]\nname = "root"\nversion = "1"\nimport = { path = "sources/root" }\n' >"$1/root.toml"
}
# Arguments: collection directory, name, version, then further lines of the recipe.
write_package() {
  mkdir -p "$1"; { printf '[[package]]\nname = "%s"\nversion = "%s"\n' "$2" "$3"; printf '%s\n' "${@:4}"; } >"$1/$2.toml"
}
DETERMINISTIC_JOB='synthetic = { cpu_ms = 0, output_bytes = 100 }'
UNIQUE_JOB='synthetic = { cpu_ms = 0, output_bytes = 100, nondeterminism_probability = 1.0, nondeterminism_kind = "unique" }'
submit_proposal() {
  hearth -q proposal sign "$WORK/proposal.json" --key "$NET/keys/curator.key" >/dev/null &&
    hearth -q proposal submit "$WORK/proposal.json" >/dev/null || fail_setup "cannot submit the proposal"
  rm "$WORK/proposal.json"
}
# Makes the first $1 operators of the roster active, and suspends the others.
set_active_operator_count() {
  hearth --json roster show | jq -r --argjson count "$1" '"sequence = \(.sequence)", (.operators | to_entries[] |
    "[[operator]]\nname = \"\(.value.name)\"\nroot_key = \"\(.value.root_key)\"\ncapacity = { x86_64-linux = 4 }\nsuspended = \(.key >= $count)")' >"$WORK/roster.toml"
  hearth -q roster propose "$WORK/roster.toml" --output "$WORK/proposal.json" >/dev/null || fail_setup "roster propose"
  submit_proposal
}
get_operator_field() { hearth --json roster show | jq -r ".operators[$1].$2"; }
# Compiles sources/rdrand in the collection $1. It prints a number below 1e9 that no sandbox profile pins.
write_random_program() {
  gcc -O1 -mrdrnd -static -x c -o "$1/sources/rdrand" - <<'C' || fail_setup "gcc"
#include <immintrin.h>
#include <stdio.h>
int main(void) { unsigned long long value; while (!_rdrand64_step(&value)) {} printf("%llu\n", value % 1000000000); }
C
}
# Writes the directory of builder $2, with a new key that operator $1 delegates to. It does not start the builder.
add_builder() {
  local directory=$NET/nodes/builder-$2; mkdir "$directory"
  hearth -q key generate "$directory/node.key" >/dev/null || fail_setup "key generate"
  hearth -q operator --root-key "$NET/keys/operator-$1.key" delegate "$(hearth key show "$directory/node.key")" >/dev/null || fail_setup "delegate"
  sed "s|/builder-$1/|/builder-$2/|" "$NET/nodes/builder-$1/config.toml" >"$directory/config.toml"
}
# Arguments: scheduler index, field of /v1/status, expected value.
has_scheduler_field() { [ "$(get_scheduler_status "$1" | jq ".$2")" = "$3" ]; }
# Replaces the builder of operator $1 with the mock builder of mock_builder.py, which has the behavior $2.
start_mock_builder() {
  stop_node builder "$1"
  python3 "$(dirname "${BASH_SOURCE[0]}")/mock_builder.py" "$NET" "$1" "$2" >"$WORK/mock-$1.log" 2>&1 & EXTRA_PIDS+=($!)
  wait_until 60 grep -qs ready "$WORK/mock-$1.log" || fail_setup "the mock builder did not start: $(tail -3 "$WORK/mock-$1.log")"
}
# Publishes $1 independent instant packages on `staging`, reports the result, and exits with status 1 after a timeout of $2 seconds.
assert_instant_packages_are_built() {
  local index exit_status duration
  for index in $(seq "$1"); do write_package "$WORK/collection" "package-$index" 1 "$DETERMINISTIC_JOB"; done
  SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --timeout "$2" >/dev/null; exit_status=$? duration=$SECONDS
  hearth status --channel staging | head -6
  for index in $(seq 0 $(($(jq '[.nodes[] | select(.role == "scheduler")] | length' "$NET/devnet.json") - 1))); do
    get_scheduler_status "$index" | jq -c 'select(.is_planner)'
  done
  echo "publish --wait of $1 instant packages: exit status $exit_status after $duration s"
  [ "$exit_status" = 0 ] || exit 1
}
