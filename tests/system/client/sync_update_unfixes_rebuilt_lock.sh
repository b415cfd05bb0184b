#!/bin/bash
# Promise: R9 (`sync --update` never returns a closure to the unfixed library, unless the check or the fix is yanked).
# Trigger: hearth.lock moves from a replaced closure to its rebuild. Then a release from an old collection has the unfixed library again.
#   `sync --update` runs in a new checkout of the project, as a CI job does.
# Expected: exit status 3 and an unchanged hearth.lock, as for a lock that still has the replacement.
# CONTROL=1 leaves the lock at the replacement.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 1; write_program application library
start_channels
cp -a "$COLLECTION" "$WORK/old-collection"
write_library library 2 'replaces.versions = ["1"]'; write_program application library "$UNBUILDABLE"
publish_fix staging
run_publisher_setup promote staging stable
wait_for_mirrors
mkdir "$WORK/project" && cd "$WORK/project" && echo 'packages = ["application"]' >hearth.toml || fail_setup "project"
run_client sync
[ "$(hearth run --project application)" = library-2 ] || fail_setup "the lock has no replacement"
write_program application library
publish_collection staging
run_publisher_setup promote staging stable
wait_for_mirrors
is_control || run_setup_command sync --update
run_publisher_setup publish "$WORK/old-collection" --channel stable --wait --timeout 60
wait_for_mirrors
cp -a "$WORK/project" "$WORK/checkout" && cd "$WORK/checkout" || fail_setup "checkout"
run_client sync --update; update_status=$STATUS
run_client sync --locked
answer=$(hearth run --project application)
[ "$answer" = library-2 ] || report_bug "sync --update exited $update_status and moved the lock from library-2 to $answer, without any yank"
report_pass "sync --update exited $update_status, and the project keeps $answer"
