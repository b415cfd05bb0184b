#!/bin/bash
# X7 (docs/sandbox.md: "the largest build ends before the others run short").
# Trigger: one output is a sparse disk image of 400 MB, on a disk with 300 MB free. It passes the headroom check, and the builder then
# writes out its holes until the disk is full. A build of 6 s runs beside it.
# Expected: only the large build is void. Got: the unrelated build is void too. CONTROL=1 writes the 400 MB in the script instead.
# CI: required
. "$(dirname "$0")/../lib/sandbox.sh"
command='truncate -s 400M $out/image'
is_control && command='for index in $(seq 100); do head -c 4M /dev/zero >>$out/image; sleep 0.02; done'
write_root_package truncate sleep head seq
mkdir "$WORK/disk"; mount -t tmpfs -o size=300m tmpfs "$WORK/disk" || fail_setup "cannot mount tmpfs"
MOUNT_POINTS+=("$WORK/disk"); export HEARTH_HOME=$WORK/disk/home
write_recipe small <<<'sleep 6; echo ok >$out/result'; write_recipe image <<<"$command"
build_result small >"$WORK/small.txt" & sleep 2
build_result image; wait
report_comparison "result of the unrelated build" ok "$(cat "$WORK/small.txt")"
