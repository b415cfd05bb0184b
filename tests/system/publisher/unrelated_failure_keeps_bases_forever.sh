#!/bin/bash
# CI: required
# Promise: R1: after the rebuild, `replaces` can stay in the recipe, and has no effect once the channel has no listed version.
# Trigger: the release of a fix also adds a package that fails to build, which no base has. The rebuild ends. A later
#   release has an ordinary update of the library, which drops a runtime dependency.
# Expected: that release is published, without a check.
# CONTROL=1 lets the added package build.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_library base 1; write_library library 1 'runtime_dependencies = ["base"]'; write_program application library
start_channels
write_library library 2 'runtime_dependencies = ["base"]' 'replaces.versions = ["1"]'
if is_control; then write_library added 1; else write_command_recipe added 1 'exit 1'; fi
publish_collection staging
write_library library 3 'replaces.versions = ["1"]'
run_maintainer publish "$COLLECTION" --channel staging
[ "$STATUS" = 0 ] || report_bug "publish exited $STATUS: $(head -1 <<<"$OUTPUT")"
report_pass "the update is published"
