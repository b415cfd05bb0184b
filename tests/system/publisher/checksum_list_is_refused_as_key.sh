#!/bin/bash
# CI: required
# Promise: U14; docs/sources.md, "Secrets": a source is refused for a file that holds or starts with a private key.
# Trigger: a source has the output of `sha512sum` for three files. The second digest, whose start is no start of a file, passes the test for
#   an OpenPGP packet, as about one in 1.5 million digests does.
# Expected: `hearth build` accepts the source.
# CONTROL=1 lists other files.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
mkdir -p "$COLLECTION/sources/data" && cd "$COLLECTION/sources/data" || fail_setup mkdir
number=872557; is_control && number=1
echo first >a.txt; echo "$number" >b.txt; echo 15 >c.txt
sha512sum a.txt b.txt c.txt >SHA512SUMS
write_import_recipe data 1
output=$(timeout 60 hearth -q build "$COLLECTION" data 2>&1) && report_pass "the source is accepted"
grep -q 'has a private key' <<<"$output" || fail_setup "hearth build: $output"
report_bug "hearth build refuses the source: $(grep 'has a private key' <<<"$output")"
