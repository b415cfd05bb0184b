#!/bin/bash
# CI: required
# Promise: D5 (the method reads its sources as `APT::Sandbox::User`).
# Trigger: the only source is a copy of a mirror in a directory that only root can read, such as a mounted drive.
# Expected: the method drops its privileges before it parses the untrusted files, or fails.
# Got: it warns, and parses them as root.
# CONTROL=1 makes the directory readable.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
import_sources demo
publish_collection
sleep 3
cp -a devnet/nodes/mirror-0/data copy && chmod -R a+rX copy || report_setup_error "cannot copy the mirror"
is_control || chmod 700 copy
create_apt_root
sed -i 's/APT::Sandbox::User "root"/APT::Sandbox::User "nobody"/' "$APT_CONFIG"
hearth -q --home "$apt_root/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --channel staging --no-mirrors --source "$work_directory/copy" >/dev/null ||
  report_setup_error "setup-apt failed"
strace -f -o calls.log -e trace=execve,setuid,setresuid apt-get update >update.log 2>&1
method_pid=$(awk '/execve\("[^"]*\/hearth"/ { pid = $1 } END { print pid }' calls.log)
[ -n "$method_pid" ] || report_setup_error "the method did not run: $(cat update.log)"
[ -n "$(get_offered_version tool)" ] || report_pass "the method read nothing: $(grep -m1 '^[EW]:' update.log)"
grep -Eq "^$method_pid +set(res)?uid\($(id -u nobody)" calls.log || report_failure "the method read the source as root: $(grep -m1 '^W:.*root' update.log)"
report_pass "the method read the source as nobody"
