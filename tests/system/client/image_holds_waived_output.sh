#!/bin/bash
# CI: required
# Promise: I12; docs/images.md: `export oci` refuses "an output that does not reproduce".
# Trigger: the stored policy has a waiver for an operator that built the disputed runtime dependency `lib`.
# Expected: `export oci plugin` exits 3, as it does without the waiver. It must not put one builder's variant into an image.
# CONTROL=1 stores no waiver.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network --operators 3
publish_local_library
is_control || set_waivers "$FIRST_OPERATOR"
hearth export oci plugin --output-directory "$WORK/image" >"$WORK/export.log" 2>&1
status=$?
[ $status = 3 ] && report_pass "the export exited 3: $(head -n 1 "$WORK/export.log")"
[ $status = 0 ] || fail_setup "export: $(cat "$WORK/export.log")"
skopeo inspect "oci:$WORK/image:latest" >/dev/null || fail_setup "skopeo cannot read the image"
grep -rqa pkg/lib/include/abi "$WORK/image" || fail_setup "the image lacks lib"
report_bug "the export exited 0 with the variant of $FIRST_OPERATOR alone, and $(grep -ci waive "$WORK/export.log") lines of its output mention the waiver"
