#!/usr/bin/env bash
# Needs: host network
# Takes real nondeterministic builds through each stage on a network: agreement by output, the serial
# profile, and local builds. Then installs and runs them.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"
cd "$(dirname "$0")/../.."

work_directory=$(mktemp -d)
network=$work_directory/network
collection=$work_directory/collection
trap '"$HEARTH" devnet down --directory "$network" >/dev/null || true; rm -rf "$work_directory"' EXIT
export HEARTH_HOME=$work_directory/home

mkdir -p "$collection/sources"
examples/make-toolchain.sh "$collection/sources/toolchain" gcc libc6-dev make
printf '[[package]]\nname = "toolchain"\nimport.path = "sources/toolchain"\n' >"$collection/toolchain.toml"
cp examples/nondeterminism/stages.toml "$collection"
"$HEARTH" devnet up --directory "$network" >/dev/null
"$HEARTH" init --trust-file "$network/trust.toml" --channel staging
"$HEARTH" publish "$collection" --channel staging --key-file "$network/keys/publisher.key" --wait --timeout 600

# Prints the level and the status of each output of package $1, and whether a local build confirms it.
describe_outputs() {
  { "$HEARTH" challenge "$1" --quiet --json 2>/dev/null || true; } |
    jq -r '[.package, (., .other_outputs[] | .level, .status, .is_confirmed)] | join(" ")'
}
for name in race manual libstamp dynamic static; do describe_outputs $name; done | diff - <(
  cat <<END
race serial accepted true
manual base accepted true base built_locally false
libstamp base built_locally false
dynamic base accepted true
static base built_locally false
END
)

# Without the scheduler's measurement, this build would be guessed to take 5 s.
"$HEARTH" disputes --json | jq -e '.disputes[] | select(.name == "libstamp") | .local_build_seconds | . > 0 and . != 5'

"$HEARTH" install race manual
"$HEARTH" run manual
if "$HEARTH" install dynamic </dev/null; then report_failure "a local build ran without consent"; fi
"$HEARTH" install dynamic static --build-locally
stamp=$("$HEARTH" run dynamic)
[[ -n $stamp && $stamp == "$("$HEARTH" run static)" ]] || report_failure "the programs use two variants of libstamp"
echo "each stage settles its dispute, and every package installs"
