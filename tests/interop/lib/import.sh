# shellcheck shell=bash
# Shared by the importers' tests: a static registry on loopback, and a devnet.

# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

# Changes to a new directory, which is removed at exit with the devnet and the background jobs.
enter_work_directory() {
  HEARTH=$(realpath "$HEARTH")
  work_directory=$(mktemp -d)
  trap remove_work_directory EXIT
  cd "$work_directory" || exit
  export HEARTH_HOME=$work_directory/home
}

remove_work_directory() {
  jobs -p | xargs --no-run-if-empty kill || true
  [ ! -d "$work_directory/network" ] || "$HEARTH" devnet down --directory "$work_directory/network" >/dev/null || true
  rm -rf "$work_directory"
}

# Serves the new directory ./registry, and sets $registry_url.
start_registry() {
  mkdir registry
  python3 -u -m http.server --bind 127.0.0.1 --directory registry 0 >registry.log 2>&1 &
  wait_until grep -q 'http://' registry.log
  # shellcheck disable=SC2034 # The tests read it.
  registry_url=$(grep -o 'http://[0-9.:]*' registry.log)
}

# Serves ./repositories over HTTPS, makes git trust the certificate, and sets $git_url. "$1" is this directory.
start_git_server() {
  openssl req -x509 -newkey ed25519 -nodes -subj /CN=git -addext subjectAltName=IP:127.0.0.1 -keyout git.key -out git.crt 2>/dev/null
  cat git.key git.crt >git.pem
  export GIT_SSL_CAINFO=$PWD/git.crt
  python3 "$1/serve_git.py" git.pem >git.log &
  wait_until grep -q https git.log
  # shellcheck disable=SC2034 # The tests read it.
  git_url=$(cat git.log)
}

# Publishes ./collection with the options "$@", after starting a devnet if there is none.
publish_collection() {
  if [ ! -d network ]; then
    "$HEARTH" devnet up --directory network --operators 3 >/dev/null
    "$HEARTH" init --trust-file network/trust.toml --channel staging
  fi
  "$HEARTH" publish collection --channel staging --key-file network/keys/publisher.key --wait --timeout 600 "$@"
}
