#!/bin/bash
# Promise: C8 (adding a yanked version exits 3; an installed one warns), C5 (`upgrade` moves what it can).
# Trigger: 4ae497b installs `application`, which needs `demo:tool`. That build of `demo` is yanked with `+with.`, and this version
#   upgrades to `application` 2, which needs the same build.
# Expected: `application` moves to 2, with a warning.
# Seen: exit 3, as if the upgrade added the yanked build, and `application` stays at 1.
# Cause: `find_added_yank` in crates/hearth-client/src/yanks.rs matches the new closure with its `sibling_blob_ids`, and the installed
#   package with the empty list of an older manifest.
# CONTROL=1 installs with this version. The script needs HEARTH_4AE497B.
# shellcheck source=tests/system/lib/client.sh disable=SC2016
. "$(dirname "$0")/../lib/client.sh"
[ -x "${HEARTH_4AE497B:-}" ] || fail_setup "HEARTH_4AE497B is not set"
publish_demo() {
  write_command_recipe demo "$1" 'echo 1 >$out/tool; echo 2 >$out/data' 'outputs = { tool = ["tool"], data = ["data"] }'
  write_source_file application/version "$2"; write_import_recipe application "$2" 'runtime_dependencies = ["demo:tool"]'
  publish_collection stable
}
is_control || hearth() { "$HEARTH_4AE497B" "$@"; }
start_network --operators 3
write_root_package
publish_demo 1 1
run_setup_command install application
run_setup_command install demo:data --profile other
version=1+with.$(hearth --json list --profile other | jq -r '.[0].output.id[:16]')
publish_demo "$version" 1
run_publisher yank demo "$version" --channel stable --message faulty || fail_setup yank
publish_demo 1 2
unset -f hearth
output=$(hearth upgrade 2>&1) || report_bug "upgrade exited $?: ${output//$'\n'/ }"
[ "$(hearth shell cat /pkg/application/version)" = 2 ] || report_bug "application did not move"
report_pass "application moved: ${output//$'\n'/ }"
