#!/bin/bash
# Promises: U3 (`--wait` exits 0 once every package has a result; a local build is no failure), S8.
# Trigger: a package differs in parallel builds, and its serial build of 50 s exceeds the time limit of three of five builders.
# Expected: `publish --wait --strict` exits with status 0 once the package is bound as local.
# Got: it exits with status 3, "no machine can build 1 package", shortly before the planner binds the package.
# CONTROL=1 shortens the serial build to 1 s.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
write_root_package "$WORK/collection" sleep; write_random_program "$WORK/collection"
for index in 0 1 2; do
  stop_node builder "$index"
  printf '[limits]\nmemory_bytes = 1073741824\ndisk_bytes = 1073741824\ntimeout_seconds = 3\n' >>"$NET/nodes/builder-$index/config.toml"
  start_node builder "$index"
done
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 >/dev/null || fail_setup "root was not built"
serial_seconds=50; is_control && serial_seconds=1
write_package "$WORK/collection" tool 1 \
  "command = { root = \"root\", sources.rdrand.path = \"sources/rdrand\", script = \"if [ \$JOBS = 1 ]; then sleep $serial_seconds; fi; /src/rdrand >\$out/file\" }"
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --strict --timeout 220; exit_status=$? duration=$SECONDS
wait_until 60 has_package_status staging tool needs_local_build
echo "publish --wait --strict: exit status $exit_status after $duration s; the package is $(get_package_status staging tool) after $SECONDS s"
[ "$exit_status" = 0 ] || exit 1
