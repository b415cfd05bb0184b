#!/usr/bin/env bash
# Needs: host network
# Imports packages from local PyPI and npm registries, builds them on a network of three operators, and
# gives the results to `verify`, uv, pip, skopeo and umoci. Only the base toolchain comes from outside, through apt.
set -euo pipefail
library_directory=$(realpath "$(dirname "$0")/lib")
# shellcheck source=tests/interop/lib/import.sh
source "$library_directory/import.sh"
enter_work_directory

# Prints each package of the lock file "$1" with its verdict and its first differing file.
list_verdicts() {
  expect_status 3 "$HEARTH" verify "$1" --json >report.json
  jq -r '.packages[] | [.name, .version, .verdict, .differences[0].path // empty] | join(" ")' report.json
}

# Prints uv.lock with only the packages that match the regular expression "$1".
filter_lock() {
  echo 'version = 1'
  awk -v RS= -v pattern="$1" '$0 ~ "name = \"(" pattern ")\"" { sub(/^version = 1\n/, ""); print }' uv.lock
}

start_registry
start_git_server "$library_directory"
python3 "$library_directory/create_registry.py" "$registry_url" "$git_url"
export UV_DEFAULT_INDEX=$registry_url/simple UV_NO_CACHE=1 UV_PYTHON_DOWNLOADS=never
export npm_config_registry=$registry_url/npm/ npm_config_cache=$PWD/npm-cache npm_config_update_notifier=false
export npm_config_omit_lockfile_registry_resolved=true
mkdir project
echo '{"name": "project", "dependencies": {"tool": "1"}}' >project/package.json
npm install --prefix project --package-lock-only --no-audit --no-fund

"$HEARTH" import pypi --lock uv.lock --output-directory collection
assert_equal "versions imported by name" "1.0 2.0" \
  "$("$HEARTH" import pypi plain@1.0 plain --output-directory collection --json | jq -r '[.packages[].version] | join(" ")')"
"$HEARTH" import npm tool --output-directory collection

# A package's metadata must not select a repository that only this user or this network can read.
refuse_private_repository() {
  expect_status 1 env "$@" "$HEARTH" import npm --rebuild private --public-git-host 127.0.0.1 --output-directory collection >report.txt
  grep -q 'could not read Username' report.txt
}
mkdir netrc-home config-home
echo 'machine 127.0.0.1 login user password secret' >netrc-home/.netrc
printf '[url "file://%s/"]\ninsteadOf = %s/\n' "$PWD/repositories" "$git_url" >config-home/.gitconfig
refuse_private_repository HOME="$PWD/netrc-home"
refuse_private_repository HOME="$PWD/config-home"
refuse_private_repository GIT_ASKPASS=/bin/echo GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=http.extraHeader GIT_CONFIG_VALUE_0='Authorization: secret'
expect_status 1 "$HEARTH" import npm --rebuild helper --output-directory collection >report.txt
grep -q 'may be private' report.txt
assert_equal "fetched repositories" "" "$(find collection -name repository.pack)"
"$HEARTH" import npm --rebuild --lock project/package-lock.json --public-git-host 127.0.0.1 --output-directory collection
sed 's/sha256:..../sha256:0000/' uv.lock >damaged.lock
expect_status 1 "$HEARTH" import pypi --lock damaged.lock --output-directory collection >report.txt
grep -q 'does not have the locked hash' report.txt
publish_collection --strict

assert_equal "verdicts for uv.lock" "backend 1.0 not_covered
plain 1.0 identical
plain 2.0 identical
planted 1.0 differs planted.py
reordered 1.0 equivalent" "$(list_verdicts uv.lock)"
assert_equal "verdicts for package-lock.json" "@scope/library 1.0.0 differs index.js
helper 1.0.0 equivalent
tool 1.0.0 differs index.js" "$(list_verdicts project/package-lock.json)"
expect_status 3 "$HEARTH" verify uv.lock --allow-uncovered
filter_lock 'plain|reordered' >verified.lock
"$HEARTH" verify verified.lock
filter_lock 'backend|plain' >uncovered.lock
expect_status 3 "$HEARTH" verify uncovered.lock
"$HEARTH" verify uncovered.lock --allow-uncovered
# The first has another sdist. In the second, only the start of the wheel's hash is that of the release.
filter_lock reordered | sed '/^sdist/s/sha256:......../sha256:00000000/' >other.lock
assert_equal "verdict for another sdist" "reordered 1.0 not_covered" "$(list_verdicts other.lock)"
filter_lock reordered | sed '/^wheels/s/........" }/00000000" }/' >other.lock
assert_equal "verdict for another wheel" "reordered 1.0 not_covered" "$(list_verdicts other.lock)"

"$HEARTH" serve pypi --port 0 >index.txt &
index_pid=$!
wait_until grep -q simple index.txt
index_url=$(cat index.txt)
format_requirement() {
  echo "$1==$2 --hash=sha256:$(sha256sum <"registry/simple/$1/$1-$2-py3-none-any.whl" | cut -c -64)"
}
{ format_requirement plain 1.0 && format_requirement reordered 1.0; } >requirements.txt
uv pip install --python python3 --default-index "$index_url" --require-hashes --requirements requirements.txt --target uv-target
python3 -m pip --isolated install --no-cache-dir --disable-pip-version-check --index-url "$index_url" \
  --require-hashes --requirement requirements.txt --target pip-target
for directory in uv-target pip-target; do
  assert_equal "$directory" "1 3" "$(PYTHONPATH=$directory python3 -c 'import plain, reordered; print(plain.VALUE, reordered.VALUE)')"
done
expect_status 1 uv pip install --python python3 --default-index "$index_url" --target uv-target planted
planted_name=$(basename collection/pypi/pypi.planted.*.toml .toml)
assert_equal "status of the planted wheel" 404 \
  "$(curl --silent --output /dev/null --write-out '%{http_code}' "${index_url%simple/}files/$planted_name/planted-1.0-py3-none-any.whl")"
"$HEARTH" yank "$(basename collection/pypi/pypi.plain.2.0.*.toml .toml)" 2.0 --channel staging \
  --key-file network/keys/publisher.key --message test
lacks_yanked_wheel() { curl --silent --fail "${index_url}Plain/" >page.html && grep -q plain-1.0 page.html && ! grep -q plain-2.0 page.html; }
wait_until lacks_yanked_wheel

"$HEARTH" install tool
assert_equal tool "42 1" "$("$HEARTH" run tool)"
digest=$("$HEARTH" export oci tool --output-directory image)
assert_equal "another client's digest" "$digest" \
  "$(umask 077 && "$HEARTH" --home other export oci tool --trust-file network/trust.toml --channel staging --output-directory other-image)"
assert_equal "skopeo's digest" "$digest" "$(skopeo inspect oci:image:latest | jq -r .Digest)"
skopeo --insecure-policy copy --quiet oci:image:latest oci:copy:latest
umoci unpack --image image:latest bundle
assert_equal "tool in the image" "42 1" "$(chroot bundle/rootfs "$(jq -r '.process.args[0]' bundle/config.json)")"
evidence_digest=$(jq -r '.manifests[1].digest' image/index.json)
assert_equal "subject and statement count of the evidence" "$digest 3" \
  "$(jq -r '"\(.subject.digest) \(.layers | length)"' "image/blobs/${evidence_digest/://}")"
expect_status 1 "$HEARTH" export oci node-toolchain --program node --output-directory host-image
grep -q 'the closure has no /lib64/ld-linux' stderr.txt

# A publisher who lets the rebuild copy the published wheel gets no verdict.
sed -i "0,/^template = .*/s||root = 'base-toolchain'\nscript = 'cp /pkg/$planted_name.published/* \$out'|
  0,/^\[\[package\]\]/s||&\nbuild_dependencies = ['$planted_name.published']|" "collection/pypi/$planted_name.toml"
publish_collection
filter_lock planted >other.lock
assert_equal "verdict for a copying recipe" "planted 1.0 not_covered" "$(list_verdicts other.lock)"
grep -q 'is not the standard one' report.json
kill "$index_pid" && wait "$index_pid"
echo "imported wheels and npm packages are verified, served and exported"
