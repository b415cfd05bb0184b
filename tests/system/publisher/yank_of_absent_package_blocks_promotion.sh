#!/bin/bash
# CI: required
# Promise: U4, docs/maintainers.md#promote-a-release (a yank on the target refuses only for a package that is installable there).
# Trigger: `stable` has yanked and removed a tool that `staging` keeps. `stable` gets a promoted fix, and the rebuild ends.
# Expected: `promote` exits 0, as it does without a replacement, since no package of `stable` becomes uninstallable.
# Got: it promotes only the replacement again, and then exits 3 and calls the tool a regression, so `stable` gets no rebuild.
# CONTROL=1 does not promote the fix ahead of its rebuild.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 1; write_program application library; write_library tool 1
start_channels
run_publisher_setup yank tool 1 --channel stable --message "corrupts files"
rm "$COLLECTION/tool.toml"; run_publisher_setup publish "$COLLECTION" --channel stable --allow-removals --wait --timeout 60
write_library tool 1; write_library library 2 'replaces.versions = ["1"]'; write_program application library "$UNBUILDABLE"
publish_fix staging
is_control || run_publisher_setup promote staging stable
write_program application library; publish_collection staging
wait_for_mirrors
# The first promotion may only name the check of the newer release.
run_maintainer promote staging stable
[[ $OUTPUT != *"only the replacement"* ]] || run_maintainer promote staging stable
[ "$STATUS" = 0 ] || report_bug "promote exited $STATUS: $(tr '\n' ' ' <<<"$OUTPUT")"
report_pass "$OUTPUT"
