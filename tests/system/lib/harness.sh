# What the shell libraries of the client, the sandbox and the scheduler share: the directories, the verdict and recipes.
set -u
WORK=$(mktemp -d); NET=$WORK/net; COLLECTION=$WORK/collection; EXTRA_PIDS=(); MOUNT_POINTS=()
export HEARTH_HOME=$WORK/home
is_control() { [ -n "${CONTROL:-}" ]; }
fail_setup() { echo "set-up error: $*"; exit 2; }
report_bug() { echo "FAIL: $*"; exit 1; }
report_pass() { echo "ok: $*"; exit 0; }
get_node_field() { jq -r "[.nodes[] | select(.role == \"$1\")][$2].$3" "$NET/devnet.json"; }
# Runs a maintainer's command with its own home, so that it does not advance the client's state.
run_publisher() {
  HEARTH_HOME=$WORK/publisher HEARTH_TRUST_FILE=$NET/trust.toml HEARTH_PUBLISHER_KEY_FILE=$NET/keys/publisher.key hearth -q "$@"
}
# Writes the content $2 to the file $1 below the collection's sources.
write_source_file() { mkdir -p "$(dirname "$COLLECTION/sources/$1")"; printf '%s\n' "$2" >"$COLLECTION/sources/$1"; }
# Writes a shell script with the body $2 to the file $1 below the collection's sources.
write_source_program() { write_source_file "$1" "#!/bin/sh"$'\n'"$2"; chmod +x "$COLLECTION/sources/$1"; }
# Writes the recipe of package $1, version $2, which imports sources/$1. Further arguments are lines of the recipe.
write_import_recipe() {
  printf '%s\n' '[[package]]' "name = \"$1\"" "version = \"$2\"" "import = { path = \"sources/$1\" }" "${@:3}" >"$COLLECTION/$1.toml"
}
# Runs a client command that the set-up needs.
run_setup_command() { hearth -q "$@" >"$WORK/setup.log" 2>&1 || fail_setup "hearth $*: $(cat "$WORK/setup.log")"; }
mount_tmpfs() { mkdir -p "$1"; mount -t tmpfs -o "$2" tmpfs "$1" || fail_setup "mount $1"; MOUNT_POINTS+=("$1"); }
# Writes the package `root`: the host's shell and a few programs, with their shared libraries.
write_root_package() {
  local directory=$COLLECTION/sources/root program library; mkdir -p "$directory/bin"
  for program in sh mkdir ln chmod cp cat "$@"; do
    cp -L "$(type -P "$program")" "$directory/bin/"
    for library in $(ldd "$(type -P "$program")" | grep -o '/[^ ]*'); do cp -Ln --parents "$library" "$directory"; done
  done
  write_import_recipe root 1
}
get_node_pid() { cat "$WORK/$1-$2.pid" 2>/dev/null || get_node_field "$1" "$2" pid; }
stop_node() { local pid; pid=$(get_node_pid "$1" "$2"); kill -9 "$pid"; wait "$pid" 2>/dev/null; sleep 0.2; }
