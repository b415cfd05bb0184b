# shellcheck shell=bash
# Shared by .ci/run and tests/run-all, which load it in the project's root, as root.

python_directory=$PWD/target/python

# Installs the programs that the tests need, and their Python libraries in $python_directory.
install_dependencies() {
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends \
    acl b3sum btrfs-progs busybox-static chromium chromium-driver curl dpkg-dev e2fsprogs faketime fonts-dejavu-core \
    fuse3 git gnupg golang-go golang-golang-x-mod-dev gpgv iproute2 jq libarchive-tools mercurial nftables nginx-light nix-bin openssh-client openssl \
    pkgconf shellcheck skopeo socat strace systemd tinyproxy-bin umoci xfsprogs xz-utils zstd >/dev/null
  python3 -m venv "$python_directory"
  "$python_directory/bin/pip" install --quiet blake3 cryptography feedparser mypy pynacl ruff uv zstandard
  # An S3 server, for the tests of backups and of the blob store.
  [ -d target/seaweedfs ] || micromamba create --quiet --yes --no-deps --prefix "$PWD/target/seaweedfs" --channel conda-forge seaweedfs >/dev/null
  ln -sf "$PWD/target/seaweedfs/bin/weed" "$python_directory/bin/weed"
  # Installing this package would start a server.
  [ -x "$python_directory/bin/promtool" ] || (
    cd "$python_directory"
    apt-get download -qq prometheus
    dpkg-deb --fsys-tarfile prometheus_*.deb | tar --extract --strip-components=2 ./usr/bin/promtool
    rm prometheus_*.deb
  )
}

# Runs tests/system/run with the arguments "$@" on copies of the release binaries.
# The copies and TMPDIR are on a new tmpfs, which the scripts that run as another user can reach too.
run_scripts() (
  scratch_directory=$(mktemp -d -p /dev/shm XXXX)
  mount -t tmpfs -o mode=1777 tmpfs "$scratch_directory"
  trap 'umount --lazy "$scratch_directory" && rmdir "$scratch_directory"' EXIT
  install -D -t "$scratch_directory/bin" target/release/hearth{,-bench,-simulation}
  TMPDIR=$scratch_directory PATH=$scratch_directory/bin:$python_directory/bin:$PATH tests/system/run "$@"
)

# Empties the directory "$1" for the logs of the steps.
open_steps() {
  log_directory=$PWD/$1
  rm -rf "$log_directory" && mkdir -p "$log_directory"
}

# Runs "$2"... with errexit as the step "$1", and records its log and its result.
run_step() {
  local start_time=$SECONDS result=passed
  echo "== $1 at $SECONDS s"
  (set -e; "${@:2}") 2>&1 | tee "$log_directory/$1.log"
  ((PIPESTATUS[0] == 0)) || result=FAILED
  echo "$1 $result in $((SECONDS - start_time)) s" >>"$log_directory/results"
}

# Prints the end of each failed step's log, and then every result. Fails if a step failed.
report_steps() {
  local name result
  while read -r name result _; do
    [ "$result" = FAILED ] || continue
    echo "==> $log_directory/$name.log <=="
    # Cargo prints a failed test's output long before its own end.
    sed -n '/^failures:$/,/^test result/p' "$log_directory/$name.log" | tail -n 100
    tail -n 60 "$log_directory/$name.log"
  done <"$log_directory/results"
  cat "$log_directory/results"
  echo "total: $SECONDS s"
  ! grep -q FAILED "$log_directory/results"
}
