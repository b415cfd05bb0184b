#!/bin/bash
# CI: skipped, it is slow
# Promise: with the uplink down, `hearth install NAME --peers mdns` installs what a peer has installed (docs/developers.md).
# Trigger: the peer's `application` runs on a replaced library, because the fix is promoted to `stable`.
# Expected: a machine without a route to the network installs `application` with the fixed library.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/fixes_replacements.sh"
channel=${CHANNEL:-stable}
for name in $(compgen -e | grep -i '_proxy$'); do unset "$name"; done
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 1; write_program application library
start_channels
if ! is_control; then
  write_library library 2 'replaces.versions = ["1"]'; write_program application library "$UNBUILDABLE"
  publish_fix staging; run_publisher_setup promote staging stable; wait_for_mirrors
fi
run_client install application --channel "$channel"
expected=$(hearth run application) || fail_setup "the peer's install"
is_control || [ "$expected" = library-2 ] || fail_setup "the peer has $expected"
create_peer_namespace
hearth share >"$WORK/share.log" 2>&1 &
EXTRA_PIDS+=("$!")
for _ in $(seq 100); do grep -q Sharing "$WORK/share.log" && break; sleep 0.2; done
grep -q Sharing "$WORK/share.log" || fail_setup "share: $(tail -1 "$WORK/share.log")"
sleep 4
HEARTH_HOME=$WORK/offline; init_client --channel "$channel"
output=$(run_in_peer_namespace hearth install application --peers mdns 2>&1) || report_bug "the install exits $?: $(grep -m1 error <<<"$output")"
[ "$(hearth run application)" = "$expected" ] || report_bug "the program prints $(hearth run application), expected $expected"
report_pass "the program from the peer prints $expected"
