#!/bin/bash
# CI: skipped, it needs ntfs-3g
# RULES ("Bad input gets a clear error that names the cause"), docs/developers.md#files.
# Trigger: the home is on a file system that shows every file as executable, as NTFS, CIFS and WSL's drives do by default. The disk has no fault.
# Expected: the install succeeds, as with a58d3112, or its error names the file modes. Got: exit status 1, "the disk has lost a write".
# CONTROL=1 mounts NTFS with `permissions`.
. "$(dirname "$0")/../lib/client.sh"
truncate -s 64M "$WORK/image" && mkntfs -F -f -q "$WORK/image" >/dev/null 2>&1 || fail_setup "mkntfs failed"
mkdir "$WORK/disk"; MOUNT_POINTS+=("$WORK/disk")
options=no_detach; is_control && options+=,permissions
ntfs-3g -o "$options" "$WORK/image" "$WORK/disk" >/dev/null 2>&1 &
EXTRA_PIDS+=("$!")
for _ in $(seq 200); do mountpoint -q "$WORK/disk" && break; sleep 0.1; done
mountpoint -q "$WORK/disk" || fail_setup "the NTFS mount"
start_network --operators 3
write_source_program tool/bin/tool 'echo hello'
write_source_file tool/README 'not executable'
write_import_recipe tool 1
run_publisher publish "$COLLECTION" --channel stable --wait --timeout 60 >/dev/null || fail_setup "publish"
export HEARTH_HOME=$WORK/disk/home
run_setup_command init --trust-file "$NET/trust.toml" --channel stable
output=$(hearth -q install tool 2>&1); status=$?
[[ $output == *"lost a write"* ]] && report_bug "install exits $status: $(head -1 <<<"$output")"
report_pass "install exits $status: $output; the program prints: $(hearth -q run tool 2>&1)"
