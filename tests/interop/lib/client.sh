# shellcheck shell=bash
# Shared by the client's interop tests. Each runs in its own mount and network namespace, so its
# mounts and addresses end with it and its traffic cannot leave the machine.

# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

# Restarts the calling script in new namespaces, and then changes to a new working directory.
enter_namespaces() {
  if [ -z "${HEARTH_TEST_DIRECTORY:-}" ]; then
    HEARTH=$(realpath "$HEARTH")
    HEARTH_TEST_DIRECTORY=$(mktemp -d)
    trap 'rm -rf "$HEARTH_TEST_DIRECTORY"' EXIT
    export HEARTH HEARTH_TEST_DIRECTORY
    # Every process of the test ends with the first process of the PID namespace.
    unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0"
    exit
  fi
  cd "$HEARTH_TEST_DIRECTORY" || exit
  chmod 755 .
  unset {http,https,all,no}_proxy {HTTP,HTTPS,ALL,NO}_PROXY
  ip link set lo up
}

# Creates the client directory "$1", with the further `init` options "$2"....
create_client() {
  "$HEARTH" --home "$1" init --trust-file trust.toml --channel staging "${@:2}" >/dev/null
}

# Builds a collection on a devnet, copies one mirror to ./mirror and stops the devnet. `app` needs
# `small`, `tree` (400 files) and `large` (20 MB); `other` is independent.
create_mirror_copy() {
  mkdir -p recipes/sources/tree
  head -c 4000000 /dev/urandom | split --bytes 10000 --suffix-length 3 - recipes/sources/tree/
  cat >recipes/all.toml <<'TOML'
package = [
  { name = "small", synthetic = { cpu_ms = 0, output_bytes = 1000 } },
  { name = "other", synthetic = { cpu_ms = 0, output_bytes = 1000 } },
  { name = "large", synthetic = { cpu_ms = 0, output_bytes = 20_000_000 } },
  { name = "tree", import.path = "sources/tree" },
  { name = "app", runtime_dependencies = ["small", "large", "tree"], synthetic = { cpu_ms = 0, output_bytes = 1000 } },
]
TOML
  "$HEARTH" devnet up --directory network >/dev/null
  cp network/trust.toml .
  create_client publisher
  "$HEARTH" --home publisher publish recipes --channel staging --key-file network/keys/publisher.key --wait --timeout 200
  local data_directory
  data_directory=$(jq -r '[.nodes[] | select(.role == "mirror")][0].data_directory' network/devnet.json)
  wait_until copy_and_check_mirror "$data_directory"
  "$HEARTH" devnet down --directory network >/dev/null
}

copy_and_check_mirror() {
  rm -rf mirror probe && cp -r "$1" mirror && chmod -R a+rX mirror && create_client probe &&
    "$HEARTH" --home probe install app other --source mirror --no-mirrors
}

# Hashes every tree in the store of client "$1", and checks that its profile has "$2" packages.
check_client() {
  local path package_count=0
  for path in "$1"/data/store/*; do
    [ -e "$path" ] || continue
    [ "$("$HEARTH" hash "$path")" = "$(basename "$path")" ] || report_failure "$path is damaged"
  done
  "$HEARTH" --home "$1" --quiet --json list --all >packages.json
  for path in $(jq -r '.[].path' packages.json); do
    [ -e "$path" ] || report_failure "the profile needs $path, which is missing"
    package_count=$((package_count + 1))
  done
  [[ $package_count =~ ^($2)$ ]] || report_failure "client $1 has $package_count packages, not $2"
}
