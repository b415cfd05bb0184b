#!/usr/bin/env bash
# Needs: host network
# Imports a small Debian source and builds it on a network of four operators. Real apt and dpkg then
# install it in a root of their own beside Debian's archive, past a corrupt source and a disputed
# package, and follow the rollout of a patch, its yank and its correction.
set -euo pipefail
# shellcheck source=tests/interop/lib/client.sh
source "$(dirname "$0")/lib/client.sh"

HEARTH=$(realpath "$HEARTH")
patch_script=$(realpath "$(dirname "$0")/../../crates/hearth-debian/src/scripts/patch.sh")
work_directory=$(mktemp -d)
cd "$work_directory"
chmod 755 .
trap 'jobs -p | xargs -r kill; "$HEARTH" devnet down --directory network >/dev/null || true; rm -rf "$work_directory"' EXIT
export HEARTH_HOME=$PWD/home
apt_home=$PWD/root/var/lib/hearth-apt
# shellcheck disable=SC2016
mirror_url=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep '/debian/$' | sed -n 1p)
archive_options=(--suite trixie --suite trixie-security --mirror "$mirror_url")

import_sources() { "$HEARTH" import debian "${archive_options[@]}" --output-directory collection "$@"; }
run_as_publisher() { "$HEARTH" "$@" --channel staging --key-file network/keys/publisher.key; }
run_in_root() { env -u HEARTH_HOME APT_CONFIG="$work_directory/apt.conf" "$@"; }
set_up_apt() { run_in_root "$HEARTH" debian setup-apt --trust-file network/trust.toml --channel staging "$@" >/dev/null; }
run_apt() { run_in_root apt-get --yes --quiet --no-install-recommends "$@"; }
get_installed_version() { dpkg-query --admindir=root/var/lib/dpkg --show "$1" | cut -f 2; }
get_candidate_version() { run_in_root apt-cache policy "$1" | awk '$1 == "Candidate:" { print $2 }'; }
list_upgrades() { run_apt --simulate upgrade | awk '$1 == "Inst" { print $2 }' | sort | xargs; }
get_method_user() { stat -c %U "$apt_home"/apt/data/builds-1/*/staging.json; }
has_candidate() { run_apt update && [ "$(get_candidate_version "$1")" = "$2" ]; }
expect_equal() { [ "$2" = "$3" ] || report_failure "$1: expected ${3@Q}, got ${2@Q}"; }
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

# One binary of `mixed` reproduces, and the other does not. Only the binary `app` embeds `library`.
# The two last packages have no stanza that apt could parse.
cat >collection/own.toml <<'TOML'
[template.deb]
root = "debian_bootstrap"
parameters = { names = "" }
script = """
for name in $names; do
  mkdir -p $name/DEBIAN $out/$name
  printf 'Package: %s\\nVersion: 1:1\\nArchitecture: all\\nMaintainer: m\\nDescription: d\\n' $name >$name/DEBIAN/control
  case $name in
    random) head -c 16 /dev/urandom ;;
    app) cat /pkg/library ;;
    app-data) echo 'Depends: app (= 1:1)' >>$name/DEBIAN/control ;;
  esac >$name/$name.txt
  file=$out/$name/${name}_1_all.deb
  dpkg-deb --root-owner-group --build $name $file
  if [ $name = invalid ]; then echo 'Depends: app (= 1' >>$name/DEBIAN/control; fi
  printf 'Size: %s\\nSHA256: %.64s\\n\\n' $(stat -c %s $file) "$(sha256sum $file)" |
    cat $name/DEBIAN/control - | tee -a $out/Packages >$out/$name/Packages
done
"""

[[package]]
name = "mixed"
version = "1"
skip_serial = true
outputs = { constant = ["constant"], random = ["random"] }
command = { template = "deb", profile = "isolated", arguments.names = "constant random" }

[[package]]
name = "library"
import.path = "sources/library"

[[package]]
name = "app_source"
version = "1"
build_dependencies = ["library"]
outputs = { app = ["app"], app-data = ["app-data"] }
command = { template = "deb", arguments.names = "app app-data" }

[[package]]
name = "invalid"
outputs = { invalid = ["invalid"] }
command = { template = "deb", arguments.names = "invalid" }

[[package]]
name = "notes"
command = { root = "debian_bootstrap", script = "echo text >$out/notes.txt" }
TOML
mkdir collection/{sources,patches}
echo original >collection/sources/library
# Three operators cannot prove a dispute.
"$HEARTH" devnet up --directory network --operators 4 >/dev/null
"$HEARTH" init --trust-file network/trust.toml --channel staging
run_as_publisher publish collection --wait --timeout 800
"$HEARTH" why sl:sl --json | jq -e '.imported_packages | index("libncurses-dev_archive")' >/dev/null ||
  report_failure "why does not list a pinned binary"

mkdir -p root/{etc/apt/{apt.conf,preferences,sources.list}.d,var/{cache/apt/archives/partial,lib/{apt,dpkg},log/apt}}
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror_url trixie main" >root/etc/apt/sources.list
printf 'Package: *\nPin: release o=Hearth\nPin-Priority: 600\n' >root/etc/apt/preferences.d/hearth
cat >apt.conf <<END
Dir "$PWD/root";
Acquire::Languages "none";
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
set_up_apt --source "$(<forged-url)"
is_listed() { "$HEARTH" --home "$apt_home" search --json | jq -e 'any(.name == "sl")'; }
wait_until is_listed
expect_status 0 run_apt update
expect_stderr 'not offered: mixed:random is disputed'
expect_stderr 'not offered: invalid:invalid has no valid stanza: the field Depends'
expect_equal "the pin of an earlier setup" "$(ls root/etc/apt/preferences.d)" ""
expect_equal "the method's user" "$(get_method_user)" _apt
expect_status 100 run_apt install random
# The method applies the policy to each request, whatever apt's lists say.
printf '600 URI Acquire\nURI: hearth:%s/staging/1_mixed_random.deb\nFilename: %s\n\n' "$apt_home" "$PWD/random.deb" |
  "$apt_home/methods/hearth" >stderr.txt
expect_stderr 'mixed:random is disputed'
[ ! -e random.deb ] || report_failure "the method delivered a disputed package"

# A copy of a mirror with valid evidence, in which every blob ends with other bytes.
mkdir corrupt
cp -R "$(jq -r '[.nodes[] | select(.role == "mirror")][0].data_directory' network/devnet.json)"/* corrupt
for data_directory in $(jq -r '.nodes[] | select(.role == "mirror").data_directory' network/devnet.json); do
  cp -Rf "$data_directory/blobs" corrupt
done
find corrupt/blobs -type f -size +40c -exec perl -e \
  'for (@ARGV) { open my $file, "+<", $_ or die; seek $file, -16, 2; print $file "x" x 16 }' {} +
chmod -R a+rX corrupt
set_up_apt --source corrupt --no-mirrors
expect_status 100 run_apt -o Acquire::Retries=1 install sl >stdout.txt
expect_stderr 'corrupt.*corrupt'
expect_equal "the number of retries" "$(grep -c '^Ign:' stdout.txt)" 1
[ ! -e root/usr/games/sl ] || report_failure "apt installed from a corrupt source"
# Without --force, the stored --no-mirrors would remain.
set_up_apt --source corrupt --force
run_apt install sl constant app-data
[[ -x root/usr/games/sl && -e root/constant.txt ]] || report_failure "apt did not install the files"
archive_version=$(sed -n 's/^version = "\(.*\)"/\1/p' collection/debian/packages/sl.toml)
expect_equal "the version of sl" "$(get_installed_version sl)" "$archive_version+~r1"
expect_equal "the version of a handwritten recipe" "$(get_installed_version constant)" '1:1+~r1'
expect_equal "the upgrades after an install" "$(list_upgrades)" ""

# Whether sl is identical depends on the tools with which the archive built it.
"$HEARTH" debian compare "${archive_options[@]}" --json >comparison.json || true
built_sha256=$(run_in_root apt-cache show "sl=$archive_version+~r1" | sed -n 's/^SHA256: //p')
jq -e --arg version "$archive_version" --arg sha256 "$built_sha256" 'INDEX(.binary) |
  .constant.result == "not_in_archive" and .random.result == "not_installable" and
  (.sl | .version == $version and .sha256 == $sha256 and (.result == "identical" or .archive_sha256 != .sha256))' comparison.json >/dev/null ||
  report_failure "unexpected comparison: $(cat comparison.json)"

# Writes a debdiff whose quilt patch puts the text "$1" into the program. Its changelog entry must not set the version.
write_patch() {
  rm -rf b && cp -a a b
  echo "const char test_text[] = \"$1\";" >>b/sl.c
  diff -u a/sl.c b/sl.c >b/debian/patches/test.patch || true
  cp a/sl.c b/sl.c
  echo test.patch >>b/debian/patches/series
  printf 'sl (%s) unstable; urgency=low\n\n  * Test.\n\n -- Test <test@example.org>  %s\n\n' "$archive_version+test1" "$(date -R)" |
    cat - a/debian/changelog >b/debian/changelog
  diff -ruN a b >collection/patches/sl.patch || true
}
signal_builders() { jq '.nodes[] | select(.role == "builder").pid' network/devnet.json | xargs kill "-$1"; }
grep '^sources\.file' collection/debian/packages/sl.toml | cut -d '"' -f 2 | xargs curl --fail --silent --show-error --location --remote-name-all
dpkg-source --no-check --extract sl_*.dsc a >/dev/null
patched_version=$archive_version+~r2

# Applies the difference from `a` to `b` as a build does, in `build/sl`.
apply_difference() {
  diff -ruN a b >difference.patch || true
  rm -rf build && mkdir -p build/files && cp sl_* build/files && cp -a a build/sl
  env --chdir build/sl HOME="$PWD/build" directory=sl sh -euc ". $patch_script; apply_patch $PWD/difference.patch" >/dev/null
}
for upstream_file in a/sl.c b/debian/sl.c; do
  write_patch quilt
  # The diff may also have the quilt patch's effect, and a change besides it.
  { cat a/sl.c && echo 'const char test_text[] = "quilt";'; } >b/debian/sl.c
  cp "$upstream_file" b/sl.c
  echo '/* direct */' >>b/sl.h
  apply_difference
  expect_equal "the applied changes" "$(cat build/sl/sl.[ch] | grep -c 'test_text\|direct')" 2
done
rm -rf b && cp -a a b
sed -i '$d' b/debian/patches/series
apply_difference
! diff -rq -x debian -x .pc a build/sl >/dev/null || report_failure "a removed quilt patch is still applied"
write_patch unlisted
cp a/debian/patches/series b/debian/patches
expect_status 1 apply_difference
expect_stderr 'does not list test.patch'
write_patch stale
sed -i 's/^ /&stale/' b/debian/patches/test.patch
! apply_difference 2>/dev/null || report_failure "a quilt patch that does not apply was skipped"

write_patch "first fix"
expect_status 2 "$HEARTH" review collection --channel staging
expect_stderr 'sl.patch has changed since the last import'
import_sources
echo fixed >collection/sources/library

# While release 2 is being built, apt keeps the builds of release 1.
signal_builders STOP
run_as_publisher publish collection
is_rollout_reported() { [[ $(run_apt update 2>&1) == *'offered from release 1: package sl:sl'* ]]; }
wait_until is_rollout_reported
run_apt clean
run_apt install --reinstall sl
expect_equal "the version of sl during the rollout" "$(get_installed_version sl)" "$archive_version+~r1"
signal_builders CONT
"$HEARTH" status --channel staging --wait --timeout 300
wait_until has_candidate sl "$patched_version"
wait_until has_candidate app '1:1+~r2'

# With another architecture's instance installed, apt would remove that to upgrade `app`.
cp root/var/lib/dpkg/status native-status
printf 'Package: app\nStatus: install ok installed\nVersion: 1:1+~r1\nArchitecture: i386\nMulti-Arch: same\n\n' >>root/var/lib/dpkg/status
expect_status 100 run_apt download app
expect_stderr 'app_source:app would remove app:i386'
expect_status 0 run_apt update
expect_stderr 'not offered: app_source:app would remove app:i386'
expect_equal "the candidate beside another architecture" "$(get_candidate_version app)" '1:1+~r1'
mv native-status root/var/lib/dpkg/status
run_apt update

expect_equal "the upgrades of release 2" "$(list_upgrades)" "app sl"
run_apt upgrade
grep -q 'first fix' root/usr/games/sl || report_failure "sl lacks its patch"
expect_equal "the library in app" "$(<root/app.txt)" fixed
expect_equal "the upgrades after an upgrade" "$(list_upgrades)" ""
run_apt check

# Each yank names the version that apt shows. The correction of sl has the same changelog entry.
run_as_publisher yank sl "$patched_version" --message 'a test'
run_as_publisher yank app '1:1+~r2' --message 'a test'
is_refused_as_yanked() { run_apt clean && [[ $(run_apt install --reinstall "$1" 2>&1) == *'is yanked'* ]]; }
wait_until is_refused_as_yanked sl
wait_until is_refused_as_yanked app
write_patch "second fix"
import_sources
echo original >collection/sources/library
run_as_publisher publish collection --wait --timeout 300
wait_until has_candidate sl "$archive_version+~r3"
wait_until has_candidate app '1:1+~r3'
run_apt upgrade
grep -q 'second fix' root/usr/games/sl || report_failure "sl lacks its corrected patch"
expect_equal "the reverted library in app" "$(<root/app.txt)" original

# A client without a history derives the same index. A source that _apt cannot read does not keep it root.
chmod 700 corrupt
cp root/var/lib/apt/lists/*staging_Packages old-index
rm -r "$apt_home/apt" root/var/lib/apt/lists/*staging_*
expect_status 0 run_apt update
expect_stderr '_apt cannot read'
expect_equal "the method's user" "$(get_method_user)" _apt
cmp old-index root/var/lib/apt/lists/*staging_Packages

run_as_publisher yank mixed 1 --message 'a test'
wait_until is_refused_as_yanked constant

# Release 4 adds a package of another platform, which has the name of one that apt gets.
"$HEARTH" roster show --json | jq -r '.operators[] |
  "[[operator]]\nname = \"\(.name)\"\nroot_key = \"\(.root_key)\"\ncapacity = { x86_64-linux = 2, riscv64-linux = 2 }"' >roster.toml
"$HEARTH" roster propose roster.toml --output proposal.json
"$HEARTH" proposal sign proposal.json --key network/keys/curator*.key
"$HEARTH" proposal submit proposal.json
printf '[[package]]\nname = "app_source"\nplatform = "riscv64-linux"\nimport.path = "sources/library"\n' >collection/other.toml
echo 'third fix' >collection/sources/library
run_as_publisher publish collection
wait_until has_candidate app '1:1+~r4'
echo "a Debian source is imported, built, installed, patched and upgraded with apt"
