#!/bin/bash
# CI: required
# Promise: U6, "`build` gives the id that the network will accept" ("A dependency is fetched if the network has accepted it").
# Trigger: `library` differs between parallel builds, and the network accepts its `serial` build. The maintainer built the
# collection once before publishing it, as docs/recipes.md advises, and afterwards builds the reproducible `application`.
# Expected: the output id that the network accepts.
# Got: `build` silently uses its own earlier, unaccepted output of `library`, even with --rebuild or --check, and prints another id.
# CONTROL=1 leaves out the build before the publication.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet 4
write_synthetic_package library 1
sed -i 's/output_bytes = 100/&, nondeterminism_kind = "unique", nondeterminism_cause = "scheduling"/' collection/library.toml
write_synthetic_package application 1 'build_dependencies = ["library"]'
is_control || hearth -q build collection >/dev/null || report_setup_error "build failed"
publish_collection
accepted_id=$(hearth --json status application --channel staging | jq -er .package.output.id) || report_setup_error "application is not accepted"
built_id=$(hearth -q --json build collection application --check | jq -er '.[0].output.id') || report_setup_error "build failed"
[ "$built_id" = "$accepted_id" ] || report_failure "build --check exited 0 with the id ${built_id:0:16}, and the network accepted ${accepted_id:0:16}"
report_pass "build gives the accepted id ${accepted_id:0:16}"
