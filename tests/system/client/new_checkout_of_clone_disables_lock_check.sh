#!/bin/bash
# CI: skipped, it is an open bug
# Promise: checkouts at one path share a profile, and its launchers exit 2 unless it has what this machine's checkout locks (docs/developers.md).
# Trigger: two machines start from one disk image that has the checkout, share a home and a machine id, and both run `sync`.
#   The second one replaces its checkout with a new copy at the same path, and runs `sync --update`.
# Expected: the first machine's launcher exits 2. Got: it runs the second one's version. CONTROL=1 keeps the second checkout.
# shellcheck disable=SC2016
. "$(dirname "$0")/../lib/client.sh"
publish_tool() { write_source_program tool/bin/tool "echo $1"; write_import_recipe tool "$1"; publish_collection staging; }
start_network --operators 3
publish_tool 1
mkdir -p "$WORK/image/project" "$WORK/disk" "$WORK/first" "$WORK/second"; cd "$WORK/image/project" || exit 2
printf '%s\n' 'packages = ["tool"]' 'channel = "staging"' >hearth.toml
HEARTH_HOME=$WORK/author init_client --channel staging; HEARTH_HOME=$WORK/author run_setup_command sync; cd /
{ truncate -s 32M "$WORK/first.img" && mkfs.ext4 -q -I 256 -d "$WORK/image" "$WORK/first.img" && cp "$WORK/first.img" "$WORK/second.img"; } || fail_setup mkfs.ext4
for machine in first second; do mount -o loop "$WORK/$machine.img" "$WORK/$machine" || fail_setup mount; MOUNT_POINTS+=("$WORK/$machine"); done
# Runs a command on machine $1, in its checkout if that exists.
run_on_machine() { unshare --mount --uts sh -ec 'hostname "$2"; mount --bind "$1/$2" "$1/disk"; cd "$1/disk/project" 2>/dev/null || cd /; shift 2; exec "$@"' sh "$WORK" "$@"; }
run_launcher() { run_on_machine first "$(echo "$HEARTH_HOME"/data/profiles/project-*)/current/bin/tool" 2>/dev/null; }
run_on_machine first hearth -q sync --locked >/dev/null
[ "$(run_launcher)" = 1 ] || fail_setup "the first machine does not run tool 1"
run_on_machine second hearth -q sync --locked >/dev/null || fail_setup "sync on the second machine"
publish_tool 2
if ! is_control; then rm -r "$WORK/second/project"; cp -r "$WORK/image/project" "$WORK/second"; fi
run_on_machine second hearth -q sync --update >/dev/null || fail_setup "sync --update on the second machine"
version=$(run_launcher); status=$?
[ "$version" != 2 ] || report_bug "the first machine locks tool 1, and its launcher prints '$version' and exits $status"
report_pass "the launcher exits $status"
