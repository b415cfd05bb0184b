#!/bin/bash
# CI: skipped, it is slow
# Promise: `hearth run` and launchers start the programs of a profile, however they are started (docs/developers.md).
# Trigger: beside `hello`, which works, the profile gets `suite`, whose closure has 5,400 packages with names of 20 characters.
# Expected: `hello` still runs, through `hearth run` and through its launcher.
# Cores: 4
. "$(dirname "$0")/../lib/client.sh"
package_count=${PACKAGE_COUNT:-5400}; is_control && package_count=600
start_network --operators 3
write_source_program hello/bin/hello 'echo hello'; write_import_recipe hello 1
python3 - "$package_count" >"$COLLECTION/suite.toml" <<'END'
import json, sys
def print_recipe(name, dependencies):
    print(f'[[package]]\nname = "{name}"\nversion = "1"\nsynthetic = {{ cpu_ms = 0, output_bytes = 100 }}\nruntime_dependencies = {json.dumps(dependencies)}')
names = [f"example-module-{index:05}" for index in range(int(sys.argv[1]))]
groups = {f"group-{start}": names[start:start + 200] for start in range(0, len(names), 200)}
for name in names:
    print_recipe(name, [])
for name, members in groups.items():
    print_recipe(name, members)
print_recipe("suite", list(groups))
END
run_publisher publish "$COLLECTION" --channel staging --wait --timeout 600 >"$WORK/publish.log" 2>&1 || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
echo "published after $SECONDS s"
run_setup_command install hello --channel staging
[ "$(hearth run hello)" = hello ] || fail_setup "hello does not run alone"
run_setup_command install suite --channel staging
echo "installed after $SECONDS s"
run_output=$(hearth run hello 2>&1); run_status=$?
launcher_output=$("$HEARTH_HOME/data/profiles/default/current/bin/hello" 2>&1); launcher_status=$?
[ "$run_output $launcher_output" = "hello hello" ] ||
  report_bug "with $package_count more packages in the profile, hearth run hello exits $run_status and its launcher $launcher_status: $run_output"
report_pass "hello runs beside $package_count packages"
