# shellcheck shell=bash
# Shared by the commands that run the bug scripts from the project's root.

# Installs the programs that the scripts need, and their Python libraries in the new virtual environment "$1".
install_dependencies() {
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends \
    btrfs-progs curl dpkg-dev e2fsprogs faketime gnupg golang-go iproute2 jq nftables nginx-light openssh-client socat strace xfsprogs >/dev/null
  python3 -m venv "$1"
  "$1/bin/pip" install --quiet blake3 cryptography pynacl zstandard
}

# Puts the virtual environment "$1" and copies of the release binaries in PATH, and sets TMPDIR to a new
# directory on a tmpfs. Some scripts run as another user, who must be able to reach both.
prepare_environment() {
  TMPDIR=$(mktemp -d -p /dev/shm XXXX)
  mount -t tmpfs -o mode=1777 tmpfs "$TMPDIR"
  trap 'umount --lazy "$TMPDIR" && rmdir "$TMPDIR"' EXIT
  install -D -t "$TMPDIR/bin" target/release/hearth target/release/hearth-bench
  export TMPDIR PATH=$TMPDIR/bin:$1/bin:$PATH JOBS=${JOBS:-24}
}

# Prints DIRECTORY/NAME for each script of an open bug, worst first.
list_open_names() {
  cut -f 3 tests/system/open.tsv | tr ' ' '\n' | sed '/^-$/d'
}

# Filters the output of `run`: an open bug's script is expected to exit 1, and any other 0.
select_unexpected_results() {
  awk 'FILENAME == ARGV[1] { is_open[$0 ":"] = 1; next } $3 != is_open[$1] + 0' <(list_open_names) -
}
