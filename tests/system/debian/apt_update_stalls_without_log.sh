#!/bin/bash
# Promises: D3 and D4 (`apt update` "warns ... about old evidence"; C3: an install needs no replica).
# Trigger: one source of the channel has always failed, the channel has 30 releases, and the replicas do not answer. The mirrors work.
# Expected: `apt-get update` ends after a bounded wait for the log (under 40 s), with a warning.
# Got: it waits for the log again for each earlier release, up to 64 times, at every update.
# CONTROL=1 leaves out the failing source.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
create_source other 1.0-1 'other\nArchitecture: any'
upload_source main demo
upload_source main other
sign_suite main
if ! is_control; then
  unpack_source archive/pool/main/other_1.0-1.dsc
  echo 'exit 1' >b/build.sh
  write_patch other
fi
import_sources demo other
for version in $(seq 30); do
  write_synthetic_package unrelated "$version"
  hearth -q publish collection --channel staging >/dev/null || report_setup_error "publish failed"
done
hearth -q status --channel staging --wait --timeout 100 >/dev/null || report_setup_error "the last release has no result"
create_apt_root
update_apt_lists
replica_pids=$(jq '.nodes[] | select(.role == "log") | .pid' devnet/devnet.json)
kill -STOP $replica_pids
started_at=$SECONDS
timeout 150 apt-get update >update.log 2>&1
update_status=$? duration=$((SECONDS - started_at))
kill -CONT $replica_pids
[ $duration -lt 40 ] || report_failure "apt-get update exited $update_status after $duration s"
report_pass "apt-get update exited $update_status after $duration s"
