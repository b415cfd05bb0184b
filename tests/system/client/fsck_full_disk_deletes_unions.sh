#!/bin/bash
# CI: required
# Promise: C11 (`--repair` removes a *modified* output), C4 (a full disk leaves the old or the new generation), O9.
# Trigger: `fsck client --repair` on an intact store while the disk is full.
# Expected: an error or a clean report, and the installed program still runs.
# Got: fsck takes its own ENOSPC as corruption and deletes the intact union of the package's outputs. The program no longer starts.
# CONTROL=1 leaves space on the disk.
. "$(dirname "$0")/../lib/client.sh"
mount_tmpfs "$HEARTH_HOME" size=8m,nr_inodes=500
start_network
write_root_package
write_command_recipe tool 1 'mkdir -p $out/bin $out/share/doc; printf "#!/bin/sh\necho tool\n" >$out/bin/tool; chmod +x $out/bin/tool; echo d >$out/share/doc/d'
publish_collection stable
run_setup_command install tool tool:doc
run_setup_command run tool
run_setup_command fsck client
mkdir "$HEARTH_HOME/filler"
is_control || for index in $(seq 500); do { : >"$HEARTH_HOME/filler/$index"; } 2>/dev/null || break; done
hearth fsck client --repair; fsck_status=$?
rm -rf "$HEARTH_HOME/filler"
output=$(hearth run tool 2>&1) || report_bug "fsck --repair of an intact store exited $fsck_status, and run now fails: $(head -1 <<<"$output")"
report_pass "fsck exited $fsck_status, and tool still runs"
