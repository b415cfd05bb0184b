#!/bin/bash
# CI: required
# Promise: U3 (`--wait`: "until every package is installable or has a known reason not to be"; `--strict`: exit status 3 if a
#   package "is otherwise not installable").
# Trigger: a recipe declares more memory than any machine has.
# Expected: `publish --wait --strict` exits with status 3 once `status` shows the package as `unbuildable` with its reason.
# Got: it waits until --timeout, and without that option for ever.
# CONTROL=1 publishes a failing build instead.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
write_root_package "$WORK/collection"
resources='resources = { memory = "900 GiB" }'; is_control && resources=
write_package "$WORK/collection" large 1 "$resources" 'command = { root = "root", script = "exit 1" }'
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --strict --timeout 150 >/dev/null; exit_status=$? duration=$SECONDS
hearth status --channel staging
echo "publish --wait --strict: exit status $exit_status after $duration s"
[ "$exit_status" = 3 ] || exit 1
