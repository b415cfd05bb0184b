#!/bin/bash
# Promise: C7, C6, and crates/hearth-client/src/local_build/mod.rs ("variants never mix").
# Trigger: lib has an accepted `out` and a local `dev`. A first install fails, because three builds do not reproduce `out`,
#   which the accepted `plugin` needs together with `dev`. The retry reproduces it. `application` is local and needs only lib:dev.
# Expected: `application` is installed with the lib:dev that it was built against, or the install refuses.
# Got: exit 0. `application` was built against the rejected run, and is installed with the later one.
# CONTROL=1 leaves out the first install.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_root_package date
# A time window stands for an occasional difference in `out`.
window_start=$(($(date +%s) + 20)); window_end=$((window_start + 15))
wait_until_time() { while [ "$(date +%s)" -lt "$1" ]; do sleep 0.5; done; }
write_command_recipe lib 1 'mkdir $out/include; date +%s%N >$out/include/abi
if [ $(date +%s) -ge '$window_start' ] && [ $(date +%s) -lt '$window_end' ]; then echo rare; else echo usual; fi >$out/data' \
  'skip_serial = true' 'outputs = { dev = ["include"] }'; use_isolated_profile lib
write_abi_checking_recipe lib:dev
write_source_file plugin/data text; write_import_recipe plugin 1 'runtime_dependencies = ["lib", "lib:dev"]'
publish_collection stable
[ "$(date +%s)" -lt $window_start ] || fail_setup "the release took too long"
wait_until_time $window_start
is_control || ! hearth -q install lib application plugin --build-locally || fail_setup "the first install succeeded"
wait_until_time $window_end
hearth -q install lib application plugin --build-locally || report_pass "the retry refused"
output=$(hearth run application) || report_bug "the retry exited 0, but application was $output"
report_pass "$output"
