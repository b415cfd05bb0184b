#!/bin/bash
# CI: skipped, a Rust test covers it
# Promise: a program's search paths have the packages of its profile (docs/developers.md).
# Trigger: the home is read-only, a closure's PYTHONPATH takes 118 KB, and the user's own PYTHONPATH has 16 KB.
# Expected: the program starts. Got: execve fails with E2BIG. CONTROL=1 leaves the home writable.
# Cores: 4
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
for group in 0 1 2 3 4 5 6; do
  members=()
  for index in $(seq $((group * 200)) $((group * 200 + 199))); do
    name=$(printf 'python3-azure-management-service-client-library-%04d' "$index"); members+=("\"$name\",")
    write_source_file "$name/lib/python3/site-packages/module$index.py" ''; write_import_recipe "$name" 1
  done
  write_synthetic_recipe "group-$group" 1 '' "runtime_dependencies = [${members[*]}]"
done
write_source_program tool/bin/tool 'exec /usr/bin/python3 -Bc "import importlib.util as u; print(sum(bool(u.find_spec(f\"module{i}\")) for i in range(1000)))"'
write_import_recipe tool 1 'runtime_dependencies = ["group-0", "group-1", "group-2", "group-3", "group-4", "group-5", "group-6"]'
publish_collection staging
run_setup_command install tool --channel staging
is_control || { mount --bind -o ro "$HEARTH_HOME" "$HEARTH_HOME" && MOUNT_POINTS+=("$HEARTH_HOME"); } || fail_setup "cannot mount the home read-only"
output=$(PYTHONPATH=$(seq -s: -f '/opt/site/software/python-extensions/extension-%04g/lib' 300) hearth run tool 2>&1) || report_bug "run exits $?: $output"
report_pass "the program starts: $output"
