#!/usr/bin/env bash
# Needs: host network
# Builds upstream zlib and Lua on a network of three operators, installs and runs them, and checks
# which packages two changes to zlib rebuild.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"
cd "$(dirname "$0")/../.."

work_directory=$(mktemp -d)
network=$work_directory/network
collection=$work_directory/collection
trap '"$HEARTH" devnet down --directory "$network" >/dev/null || true; rm -rf "$work_directory"' EXIT
export HEARTH_HOME=$work_directory/home

# Publishes the collection, and writes one line with each package's name and action to $1.
publish_collection() {
  "$HEARTH" publish "$collection" --channel staging --key-file "$network/keys/publisher.key" \
    --wait --timeout 600
  local name report
  for name in lua toolchain zlib zlua; do
    report=$("$HEARTH" status "$name" --json)
    assert_equal "status and operator counts of $name" '["installable",[3]]' \
      "$(jq -c '.package | [.status, [.outputs[].operators | length]]' <<<"$report")"
    echo "$name $(jq -r .package.action <<<"$report")"
  done >"$work_directory/$1"
}

list_rebuilt_packages() {
  comm -13 "$work_directory/$1" "$work_directory/$2" | cut -d ' ' -f 1 | xargs
}

examples/prepare.sh base "$collection"
"$HEARTH" devnet up --directory "$network" --operators 3 >/dev/null
"$HEARTH" init --trust-file "$network/trust.toml" --channel staging
publish_collection original
"$HEARTH" install lua zlua
assert_equal lua 42 "$("$HEARTH" run lua -e 'print(6 * 7)')"
checksum_chunk='print(zlib_version, string.format("%08x", crc32("123456789")))'
assert_equal zlua $'1.2.13\tcbf43926' "$("$HEARTH" run zlua "$checksum_chunk")"
assert_equal "zlua in an empty root" $'1.2.13\tcbf43926' \
  "$(HEARTH=$HEARTH examples/run-in-empty-root.sh "$collection" /pkg/zlua/bin/zlua "$checksum_chunk")"
"$HEARTH" challenge zlua
assert_equal "local and accepted outputs of zlib" \
  "$("$HEARTH" status zlib --json | jq -c .package.output)" \
  "$("$HEARTH" build "$collection" zlib --json | jq -c '.[0].output')"

sed -i 's|^\./configure |echo "This line changes no output."\n&|' "$collection/base.toml"
publish_collection same-output
assert_equal "occurrences of the new line in zlib's build log" 1 "$("$HEARTH" logs zlib | grep -c -x 'This line changes no output.')"
assert_equal "packages that an output-preserving change rebuilt" zlib \
  "$(list_rebuilt_packages original same-output)"

sed -i "s|^\./configure |sed -i '/define ZLIB_VERSION/s/13/13-patched/' zlib.h\n&|" "$collection/base.toml"
publish_collection new-output
assert_equal "packages that a change to zlib rebuilt" "zlib zlua" \
  "$(list_rebuilt_packages same-output new-output)"
"$HEARTH" upgrade
assert_equal "upgraded zlua" $'1.2.13-patched\tcbf43926' "$("$HEARTH" run zlua "$checksum_chunk")"
echo "upstream zlib and Lua build, install, run and rebuild as expected"
