#!/bin/bash
# CI: required
# Promise: C11 (`fsck client --repair` removes a modified output, and `upgrade` refetches it), C17, C2.
# Trigger: any change of the profile, here an install of another package, between the repair and the `upgrade`.
# Expected: after `upgrade`, the package's launcher and its header in `prefix` are back.
# Got: both stay missing, although `upgrade`, `install`, `env` and `fsck` succeed.
# CONTROL=1 installs the other package before the repair.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_source_program tool/bin/tool 'echo tool'; write_source_file tool/include/tool.h header; write_import_recipe tool 1
write_source_program other/bin/other 'echo other'; write_import_recipe other 1
publish_collection stable
run_setup_command install tool
run_setup_command env
is_control && run_setup_command install other
echo modified >>"$(hearth --json list | jq -r '.[] | select(.name == "tool").path')/include/tool.h"
hearth -q fsck client --repair >/dev/null 2>&1
hearth -q install other
run_setup_command upgrade
run_setup_command install tool
run_setup_command env
hearth fsck client; fsck_status=$?
CURRENT=$HEARTH_HOME/data/profiles/default/current
for path in bin/tool prefix/include/tool.h; do
  [ -e "$CURRENT/$path" ] || report_bug "$path is missing after upgrade, install and env; fsck exited $fsck_status; bin has: $(ls "$CURRENT/bin" | xargs)"
done
report_pass "the launcher and the header are back"
