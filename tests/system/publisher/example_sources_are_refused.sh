#!/bin/bash
# CI: skipped, it needs a package registry
# Needs: host network
# examples/README.md: "`examples/prepare.sh full DIRECTORY` makes a collection of recipes".
# Trigger: `hearth build` of that collection, whose upstream archives hold test keys and damaged test files.
# Expected: the search for secrets refuses no source, so the first build starts. CONTROL=1 prepares `base`, which has no such archive.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/harness.sh"
trap 'rm -rf "$WORK"' EXIT
subset=full; is_control && subset=base
"$(dirname "$0")/../../../examples/prepare.sh" $subset "$COLLECTION" || fail_setup "cannot prepare the collection"
# The command searches every source before it starts a build. The test's namespaces end the remaining builds.
read -r first_line < <(hearth build "$COLLECTION" --no-fetch --jobs 1 2>&1)
[[ $first_line == Building\ * ]] || report_bug "$first_line"
report_pass "$first_line"
