#!/usr/bin/env bash
# Needs: host network
# Patches upstream zlib with `replaces`, and checks what its dynamic and static dependents get before
# their rebuild, and that a removed symbol or a changed layout fails the check.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"
examples=$(realpath "$(dirname "$0")/../../examples")

work_directory=$(mktemp -d)
cd "$work_directory"
trap '"$HEARTH" devnet down --directory network >/dev/null || true; chmod -R u+w "$work_directory"; rm -rf "$work_directory"' EXIT
export HEARTH_HOME=$work_directory/home HEARTH_PUBLISHER_KEY_FILE=network/keys/publisher.key

"$examples/prepare.sh" base collection
cp collection/base.toml base.toml
cat >collection/sources/bound.c <<'C'
#include <stdio.h>
#include <zlib.h>
int main(void) {
  unsigned char input[] = "input", output[64];
  z_stream stream = {.next_in = input, .avail_in = sizeof input, .next_out = output, .avail_out = sizeof output};
  if (deflateInit2(&stream, 0, Z_DEFLATED, 15, 9, Z_DEFAULT_STRATEGY) != Z_OK) return 1;
  printf("%lu\n", deflateBound(&stream, 1000));
  return deflate(&stream, Z_FINISH) != Z_STREAM_END;
}
C
for program in dynamic:-lz static:-l:libz.a; do
  cat >>base.toml <<T

[[package]]
name = "${program%%:*}"
version = "1"
runtime_dependencies = ["glibc", "zlib"]
[package.command]
root = "toolchain"
script = "mkdir \$out/bin; cc -O2 -o \$out/bin/${program%%:*} -x c /src/code -x none ${program#*:}"
sources.code.path = "sources/bound.c"
T
done

# zlib 1.3 corrects deflateBound() for level 0 and memLevel 9.
fix='sed -i -e "s/s->w_bits <= s->hash_bits ?/s->w_bits <= s->hash_bits \&\& s->level ?/" -e "s/return ZLIB_VERSION;/return \"1.2.13-p1\";/" deflate.c zutil.c'
readonly UNFIXED_BOUND=1139 FIXED_BOUND=1051

# Writes zlib 1.2.13-p1, which runs the commands $1 before its build. With $2, the dependents get that line.
write_fix() {
  COMMANDS=$1 DEPENDENT_LINE=${2:-} awk '
    /^\.\/configure / { print ENVIRON["COMMANDS"] }
    /^version = "1.2.13"$/ {
      print "version = \"1.2.13-p1\"\nreplaces.versions = [\"1.2.13\"]"
      print "replaces.tests = { dynamic = \"dynamic\", zlua = \"zlua \\\"assert(crc32([[a]]) == 0xe8b7be43)\\\"\" }"
      next
    }
    { print }
    /^name = "(zlua|dynamic|static)"$/ { print ENVIRON["DEPENDENT_LINE"] }' base.toml >collection/base.toml
}

# Publishes zlib with the commands $1. No machine can rebuild its dependents. The check must get the status $2.
publish_fix() {
  write_fix "$1" 'resources = { cpu_count = 100000 }'
  "$HEARTH" publish collection --channel staging
  assert_equal "status of the check" "$2" \
    "$("$HEARTH" status hearth-replacement --wait --timeout 600 --json | jq -r .package.status)"
}

assert_output() { grep -qF -- "$1" "$2" || report_failure "expected ${1@Q} in: $(cat "$2")"; }
get_closure_id() { "$HEARTH" list --json | jq -r ".[] | select(.name == \"$1\").closure_id"; }

cp base.toml collection/base.toml
"$HEARTH" devnet up --directory network --operators 3 >/dev/null
"$HEARTH" init --trust-file network/trust.toml --channel staging
"$HEARTH" publish collection --channel staging --wait --strict --timeout 600
"$HEARTH" install zlua dynamic static
assert_equal "bound before the fix" $UNFIXED_BOUND "$("$HEARTH" run dynamic)"

publish_fix "$fix; sed -i '/adler32_z;/d; s/^  local:/& adler32_z;/' zlib.map" failed
"$HEARTH" logs hearth-replacement >log.txt
assert_output "missing: zlib/lib/libz.so.1: symbol adler32_z@ZLIB_1.2.9 FUNC" log.txt
expect_status 3 "$HEARTH" upgrade
assert_equal "bound after a failed check" $UNFIXED_BOUND "$("$HEARTH" run dynamic)"

# Only an old program notices two swapped fields.
write_fix "$fix; sed -i 's/ avail_in; / swapped; /; s/ avail_out; / avail_in; /; s/ swapped; / avail_out; /' zlib.h"
expect_status 3 "$HEARTH" review collection --dependents 0
assert_output "testing the earlier build of dynamic" stderr.txt

publish_fix "$fix" installable
"$HEARTH" upgrade 2>warnings.txt
assert_equal "status of the rebuild" 3 "$("$HEARTH" status --json | jq '.progress | .building_count + .unbuildable_count')"
assert_equal "bound of the dynamic dependent" $FIXED_BOUND "$("$HEARTH" run dynamic)"
assert_equal "zlib of zlua" 1.2.13-p1 "$("$HEARTH" run zlua 'print(zlib_version)')"
assert_equal "bound of the static dependent" $UNFIXED_BOUND "$("$HEARTH" run static)"
assert_output "static probably embeds zlib 1.2.13, and is still affected" warnings.txt
assert_output "dynamic, zlua may embed zlib 1.2.13" warnings.txt
"$HEARTH" yank zlib 1.2.13 --release 1 --channel staging --message "deflateBound() is too small"
expect_status 3 "$HEARTH" audit
replaced_closure_id=$(get_closure_id zlua)

write_fix "$fix"
"$HEARTH" publish collection --channel staging --wait --strict --timeout 600
"$HEARTH" upgrade
assert_equal "bound of the rebuilt static dependent" $FIXED_BOUND "$("$HEARTH" run static)"
assert_equal "closure of the rebuilt zlua" "$replaced_closure_id" "$(get_closure_id zlua)"
"$HEARTH" audit
echo "a patch to zlib reaches its dynamic dependents before their rebuild"
