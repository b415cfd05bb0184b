#!/bin/bash
# CI: skipped, it needs a58d3112 in HEARTH_A58D3112
# Promise: a patch never sets apt's version (D11; docs/debian.md#patches).
# Trigger: an earlier importer has written the recipe. The source leaves the archive, and gets a patch with `dpkg-gencontrol -v`.
# Expected: a command or the build refuses the patch.
# CONTROL=1 writes the recipe with the new importer. HEARTH_FIRST_PROGRAM replaces a58d3112.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
first_program=${HEARTH_FIRST_PROGRAM:-${HEARTH_A58D3112:?}}
! is_control || first_program=$(command -v hearth)
mkdir first && ln -s "$first_program" first/hearth
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
write_patch demo
PATH=$PWD/first:$PATH import_sources demo --rebuild changed
publish_collection
import_sources
rm archive/pool/main/{demo,tool}_*
sign_suite main
sed -i 's/dpkg-gencontrol /&-v$(shell dpkg-parsechangelog -S Version)+local1 /' b/debian/rules
write_patch demo
import_sources
hearth -q publish collection --channel staging --wait --strict --timeout 200 >publish.log 2>&1
status=$?
((status == 0)) && report_failure "the patch that sets the version is accepted"
((status == 3)) || report_setup_error "publish failed: $(cat publish.log)"
report_pass "publish exited $status: $(hearth -q logs demo --channel staging | tail -n 2)"
