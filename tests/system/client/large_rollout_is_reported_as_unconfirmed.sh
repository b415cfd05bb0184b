#!/bin/bash
# CI: skipped, it depends on timing
# Promise: a pending package gives exit status 3, and 4 means that the sources or the log are unavailable (docs/developers.md).
# Trigger: a release changes the 1,500 libraries of an installed suite, of which 30 installed applications need one each. No builder has
#   finished one, and the log and the mirrors are healthy.
# Expected: `hearth upgrade` reports every application as pending, and exits 3.
. "$(dirname "$0")/../lib/client.sh"
library_count=1500; is_control && library_count=900
write_recipes() {
  python3 - "$1" "$library_count" >"$COLLECTION/all.toml" <<'END'
import json, sys
def print_recipe(name, version, dependencies):
    print(f'[[package]]\nname = "{name}"\nversion = "{version}"\nsynthetic = {{ cpu_ms = 0, output_bytes = 100 }}\nruntime_dependencies = {json.dumps(dependencies)}')
names = [f"library-{index}" for index in range(int(sys.argv[2]))]
for name in names:
    print_recipe(name, sys.argv[1], [])
for index in range(30):
    print_recipe(f"application-{index}", 1, [names[index]])
print_recipe("suite", 1, names)
END
}
start_network --operators 3
write_recipes 1; publish_collection staging
# shellcheck disable=SC2046
run_setup_command install --channel staging suite $(seq -f application-%g 0 29)
list_node_pids builder | xargs kill -9
write_recipes 2; run_publisher publish "$COLLECTION" --channel staging >/dev/null || fail_setup "publish"
for _ in $(seq 30); do hearth -q upgrade application-0 >/dev/null 2>&1; status=$?; [ "$status" = 3 ] && break; sleep 1; done
[ "$status" = 3 ] || fail_setup "the upgrade of one application exits $status"
for _ in 1 2 3; do
  sleep 2; hearth -q upgrade >"$WORK/upgrade.log" 2>&1; status=$?
  [ "$status" = 3 ] && report_pass "the upgrade exits 3, with $(grep -c 'is pending' "$WORK/upgrade.log") pending packages"
done
report_bug "with a healthy log, three upgrades exit $status, and the last says of $(grep -c 'the log did not confirm' "$WORK/upgrade.log") of 30 applications that the log did not confirm the evidence"
