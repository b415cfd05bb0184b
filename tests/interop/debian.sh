#!/usr/bin/env bash
# Imports a small Debian source and builds it on a network of four operators. Real apt and dpkg then
# install and upgrade it in a root of their own, past a corrupt source and a disputed package.
set -euo pipefail
# shellcheck source=tests/interop/lib/client.sh
source "$(dirname "$0")/lib/client.sh"

require_program jq jq
require_program gpgv gpgv
require_program curl curl
HEARTH=$(realpath "$HEARTH")
work_directory=$(mktemp -d)
cd "$work_directory"
trap 'jobs -p | xargs -r kill; "$HEARTH" devnet down --directory network >/dev/null || true; rm -rf "$work_directory"' EXIT
export HEARTH_HOME=$PWD/home
# shellcheck disable=SC2016
mirror_url=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep '/debian/$' | sed -n 1p)
archive_options=(--suite trixie --mirror "$mirror_url")

import_sources() { "$HEARTH" import debian "${archive_options[@]}" --output-directory collection "$@"; }
run_as_publisher() { "$HEARTH" "$@" --channel staging --key-file network/keys/publisher.key; }
create_apt_client() { "$HEARTH" --home apt-home init --trust-file network/trust.toml --channel staging "$@" >/dev/null; }
run_apt() { APT_CONFIG=$work_directory/apt.conf apt-get --yes --quiet "$@"; }
get_installed_version() { dpkg-query --admindir=root/var/lib/dpkg --show sl | cut -f 2; }
expect_stderr() { grep -q "$1" stderr.txt || report_failure "expected ${1@Q} in: $(cat stderr.txt)"; }

: >empty.gpg
expect_status 1 import_sources --keyring empty.gpg sl
expect_stderr 'no valid signature'

# A mirror on loopback serves the real InRelease with other indexes, and then a changed InRelease.
mkdir -p forged/dists/trixie/main/{source,binary-amd64}
curl --fail --silent --show-error --location "${mirror_url}dists/trixie/InRelease" >forged/dists/trixie/InRelease
touch forged/dists/trixie/main/{source/Sources,binary-amd64/Packages}.xz
env --chdir forged python3 - >forged-url <<'PYTHON' &
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

class Handler(SimpleHTTPRequestHandler):
    def do_POST(self) -> None:
        """Answers a Hearth client's search with an empty list."""
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200 if self.path.endswith("/search") else 404)
        self.end_headers()
        self.wfile.write(bytes([1, 1, 0, 0, 0, 0]))

server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(f"http://127.0.0.1:{server.server_port}", flush=True)
server.serve_forever()
PYTHON
wait_until test -s forged-url
import_from_forged_mirror() {
  "$HEARTH" import debian --suite trixie --mirror "$(<forged-url)" --output-directory collection sl
}
expect_status 1 import_from_forged_mirror
expect_stderr 'but the archive signed'
sed -i 's/^Label: .*/Label: Forged/' forged/dists/trixie/InRelease
expect_status 1 import_from_forged_mirror
expect_stderr 'no valid signature'

import_sources sl
[ "$(import_sources --json | jq '.written_file_count + .removed_file_count')" = 0 ] ||
  report_failure "a second import changed files"

# One binary of this source reproduces, and the other does not.
cat >collection/mixed.toml <<'TOML'
[[package]]
name = "mixed"
version = "1"
skip_serial = true
outputs = { constant = ["constant"], random = ["random"] }
[package.command]
root = "debian_bootstrap"
profile = "isolated"
script = '''
for name in constant random; do
  mkdir -p $name/DEBIAN $out/$name
  printf 'Package: %s\nVersion: 1\nArchitecture: all\nMaintainer: m\nDescription: d\n' $name >$name/DEBIAN/control
  if [ $name = random ]; then head -c 16 /dev/urandom; fi >$name/$name.txt
  file=$out/$name/${name}_1_all.deb
  dpkg-deb --root-owner-group --build $name $file
  printf 'Size: %s\nSHA256: %.64s\n\n' $(stat -c %s $file) "$(sha256sum $file)" |
    cat $name/DEBIAN/control - | tee -a $out/Packages >$out/$name/Packages
done
'''
TOML
# Three operators cannot prove a dispute.
"$HEARTH" devnet up --directory network --operators 4 >/dev/null
"$HEARTH" init --trust-file network/trust.toml --channel staging
run_as_publisher publish collection --wait --timeout 800
"$HEARTH" why sl:sl --json | jq -e '.imported_packages | index("libncurses-dev_archive")' >/dev/null ||
  report_failure "why does not list a pinned binary"

mkdir -p methods root/{etc/apt/{apt.conf,preferences,sources.list}.d,var/{cache/apt/archives/partial,lib/{apt,dpkg},log/apt}}
ln -s "$HEARTH" methods/hearth
echo "deb [trusted=yes] hearth:$PWD/apt-home staging/" >root/etc/apt/sources.list
cat >apt.conf <<END
Dir "$PWD/root";
Dir::Bin::Methods::hearth "$PWD/methods/hearth";
DPkg::Options { "--root=$PWD/root"; "--log=$PWD/dpkg.log"; };
END
cat >root/var/lib/dpkg/status <<END
Package: libraries
Status: install ok installed
Version: 1
Architecture: amd64
Maintainer: m
Description: satisfies the dependencies of sl
Provides: libc6 (= 99), libncurses6 (= 99), libtinfo6 (= 99)
END
# The first source hides every package, so the method must take another one's listing.
create_apt_client --source "$(<forged-url)"
is_listed() { "$HEARTH" --home apt-home search --json | jq -e 'any(.name == "sl")'; }
wait_until is_listed
expect_status 0 run_apt update
expect_stderr 'not offered: mixed:random is disputed'
expect_status 100 run_apt install random
# The method applies the policy to each request, whatever apt's lists say.
printf '600 URI Acquire\nURI: hearth:%s/staging/1_mixed_random.deb\nFilename: %s\n\n' "$PWD/apt-home" "$PWD/random.deb" |
  methods/hearth >stderr.txt
expect_stderr 'mixed:random is disputed'
[ ! -e random.deb ] || report_failure "the method delivered a disputed package"

# A copy of a mirror with valid evidence, in which every blob ends with other bytes.
mkdir corrupt
cp -r "$(jq -r '[.nodes[] | select(.role == "mirror")][0].data_directory' network/devnet.json)"/* corrupt
for data_directory in $(jq -r '.nodes[] | select(.role == "mirror").data_directory' network/devnet.json); do
  cp -rf "$data_directory/blobs" corrupt
done
find corrupt/blobs -type f -size +40c -exec perl -e \
  'for (@ARGV) { open my $file, "+<", $_ or die; seek $file, -16, 2; print $file "x" x 16 }' {} +
create_apt_client --source corrupt --no-mirrors
expect_status 100 run_apt install sl
expect_stderr 'corrupt.*corrupt'
[ ! -e root/usr/games/sl ] || report_failure "apt installed from a corrupt source"
create_apt_client --source corrupt
run_apt install sl constant
[[ -x root/usr/games/sl && -e root/constant.txt ]] || report_failure "apt did not install the files"

# Whether sl is identical depends on the tools with which the archive built it.
"$HEARTH" debian compare "${archive_options[@]}" --json >comparison.json || true
jq -e --arg sha256 "$(sha256sum root/var/cache/apt/archives/sl_*.deb | cut -c -64)" '
  map(.result)[:2] == ["not_in_archive", "not_installable"] and
  (.[2] | .sha256 == $sha256 and (.result == "identical" or .archive_sha256 != $sha256))' comparison.json >/dev/null ||
  report_failure "unexpected comparison: $(cat comparison.json)"

patched_version=$(get_installed_version)+test1
mkdir collection/patches
cat >collection/patches/sl.patch <<END
--- a/debian/changelog
+++ b/debian/changelog
@@ -0,0 +1,6 @@
+sl ($patched_version) unstable; urgency=low
+
+  * Test an upgrade.
+
+ -- Test <test@example.org>  Mon, 01 Jan 2024 00:00:00 +0000
+
END
import_sources
run_as_publisher publish collection --wait --timeout 300
run_apt update
run_apt upgrade
[ "$(get_installed_version)" = "$patched_version" ] || report_failure "apt did not upgrade to $patched_version"

run_as_publisher yank mixed 1 --message 'a test'
is_refused_as_yanked() { run_apt clean && [[ $(run_apt install --reinstall constant 2>&1) == *'is yanked'* ]]; }
wait_until is_refused_as_yanked
echo "a Debian source is imported, built, installed and upgraded with apt"
