#!/bin/bash
# Promise: B1 (a client never installs bytes whose hash fails to match), C23 (machines may share a home on NFS with locking).
# Trigger: two machines share a home that 0.1.0 created, so it has no `data/.lock`. Each starts an install while the home's btrfs quota is
#   exceeded, and the quota is raised while they wait for the mirrors. Signals order the two installs: the second machine gets its evidence
#   while the first unpacks. The second machine is a FUSE mount that forwards flock as NFS does.
# Needs HEARTH_C4C34014, btrfs and /dev/fuse.
# Expected: once an install of `tool` exits 0, all of its files are installed.
# Seen: neither install can create `.lock` or rename `staging`, so the second deletes files of the tree that the first commits.
# CONTROL=1 sets no quota. With HAS_LOCK_FILE=1 the quota is exceeded, but the current client has used the home before.
. "$(dirname "$0")/../lib/client.sh"
FILE_COUNT=8000; SERVER=$WORK/server; MOUNT=$WORK/mount; DATA=$SERVER/home/data
wait_until() { local deadline=$((SECONDS + $1)); shift; until "$@"; do [ "$SECONDS" -lt "$deadline" ] || return 1; sleep 0.01; done; }
count_staged_files() { find "$DATA"/staging* -type f -name 'file-*' 2>/dev/null | wc -l; }
is_running() { kill -0 "$1" 2>/dev/null; }
has_staged_files() { [ "$(count_staged_files)" -ge 1000 ] || ! is_running "$first_pid"; }
has_deleted_files() { [ "$(count_staged_files)" -lt "$staged_file_count" ]; }
# shellcheck disable=SC2010 # The store has only hexadecimal names.
has_taken_lock() { ls -l "/proc/$1/fd" 2>/dev/null | grep -q '/home/data$' || ! is_running "$1"; }

mkdir "$SERVER" "$MOUNT"; MOUNT_POINTS=("$MOUNT" "$SERVER")
{ truncate -s 512M "$WORK/image" && mkfs.btrfs -q "$WORK/image" && mount -o loop "$WORK/image" "$SERVER" && btrfs quota enable "$SERVER"; } >/dev/null || fail_setup btrfs
python3 "$(dirname "$0")/../lib/earlier_shared_mount.py" "$SERVER" "$MOUNT" & EXTRA_PIDS+=("$!")
wait_until 20 mountpoint -q "$MOUNT" || fail_setup "the FUSE mount"
HEARTH_HOME=$SERVER/home
start_upgraded_network "${HEARTH_C4C34014:?}" --operators 3
mirror_pids=$(for pid in "${EXTRA_PIDS[@]}"; do grep -qaP 'node\x00mirror' "/proc/$pid/cmdline" && echo "$pid"; done)
"$HEARTH_C4C34014" -q install hello >"$WORK/setup.log" 2>&1 || fail_setup "install with 0.1.0: $(cat "$WORK/setup.log")"
[ -z "${HAS_LOCK_FILE:-}" ] || run_setup_command install hello
mkdir -p "$COLLECTION/sources/tool"
for index in $(seq $FILE_COUNT); do echo "$index" >"$COLLECTION/sources/tool/file-$index"; done
write_source_file other/data other; write_import_recipe tool 1; write_import_recipe other 1; publish_collection staging

if ! is_control; then
  head -c 4M /dev/urandom >"$SERVER/filler"; sync -f "$SERVER"
  btrfs qgroup limit 1M "$SERVER" || fail_setup "the quota"
  ! touch "$SERVER/probe" 2>/dev/null || fail_setup "the quota is not exceeded"
fi
kill -STOP $mirror_pids
hearth -q install tool --channel staging >"$WORK/first.log" 2>&1 & first_pid=$!
wait_until 20 has_taken_lock "$first_pid"; sleep 0.3
unshare --mount sh -c 'mount --bind "$1" "$2" && exec hearth install other --channel staging --profile second' sh "$MOUNT" "$SERVER" >"$WORK/second.log" 2>&1 & second_pid=$!
EXTRA_PIDS+=("$first_pid" "$second_pid")
wait_until 20 has_taken_lock "$second_pid"; sleep 0.5
echo "the data directory holds:" $(ls -A "$DATA")
kill -STOP "$second_pid"
btrfs qgroup limit none "$SERVER"; kill -CONT $mirror_pids
wait_until 60 has_staged_files || fail_setup "the first install staged nothing"
kill -STOP "$first_pid" 2>/dev/null; sleep 0.2; staged_file_count=$(count_staged_files)
kill -CONT "$second_pid"
wait_until 10 has_deleted_files && kill -STOP "$second_pid"
kill -CONT "$first_pid" 2>/dev/null; wait "$first_pid"; first_status=$?
kill -CONT "$second_pid" 2>/dev/null; wait "$second_pid"; second_status=$?
tail -n 3 "$WORK/first.log" "$WORK/second.log"

run_setup_command install tool --channel staging
installed_file_count=$(find "$DATA/profiles/default/current/pkg/tool/" -type f | wc -l)
hearth -q fsck client >/dev/null 2>&1; fsck_status=$?
[ "$installed_file_count $fsck_status" = "$FILE_COUNT 0" ] ||
  report_bug "the installs exit $first_status and $second_status, and a later one exits 0 with $installed_file_count of $FILE_COUNT files; fsck exits $fsck_status"
report_pass "the installs exit $first_status and $second_status, and all $FILE_COUNT files are installed"
