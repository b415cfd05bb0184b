#!/bin/bash
# Promise: U9, and docs/maintainers.md: "In the report on a release, a package is installable only if all its outputs are".
# Trigger: a library's `out` reproduces, and its `dev` is bound as local.
# Expected: the release's report counts the library under `needs_local_build`.
# Got: "2 of 2 packages installable", `status library` names no other output, and `install library:dev` is refused.
# CONTROL=1 makes `out` differ too.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
write_root_package "$WORK/collection" mkdir; write_random_program "$WORK/collection"
out_command='echo 1'; is_control && out_command=/src/rdrand
write_package "$WORK/collection" library 1 'outputs = { dev = ["include"] }' \
  "command = { root = \"root\", sources.rdrand.path = \"sources/rdrand\", script = \"mkdir \$out/include; $out_command >\$out/file; /src/rdrand >\$out/include/file\" }"
hearth -q publish "$WORK/collection" --channel stable --wait --timeout 90 || fail_setup "the release was not built"
sleep 3; hearth status library
hearth -q install library:dev </dev/null; install_status=$?
installable_count=$(hearth --json status | jq .progress.installable_count)
echo "status: $installable_count of 2 packages installable; install library:dev: exit status $install_status"
[ "$install_status" = 0 ] || [ "$installable_count" = 1 ] || exit 1
