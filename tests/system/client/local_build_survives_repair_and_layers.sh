#!/bin/bash
# CI: required
# Promise: C11 (`upgrade` restores what `fsck client --repair` removed), C6 (`gc`).
# Trigger: a local build and a fetched output of the previous generation are repaired. Then the home becomes a lower
#   layer of overlayfs.
# Expected: `rollback` works after `upgrade`, and `gc` deletes the local build that no generation needs.
# Got: `rollback` failed with the hint to run `upgrade`, and `gc` with "Invalid cross-device link".
# CONTROL=1 modifies nothing and mounts no overlay.
. "$(dirname "$0")/../lib/client.sh"
mount_tmpfs "$WORK/layers" size=64m; mkdir "$WORK"/layers/{upper,work} "$WORK/merged"; HEARTH_HOME=$WORK/layers/lower
start_network
for version in 1 2; do
  write_synthetic_recipe unstable $version "$UNIQUE_OUTPUT"; write_synthetic_recipe fetched $version; publish_collection stable
  run_setup_command install unstable fetched --build-locally
done
is_control || for name in unstable fetched; do echo modified >>"$HEARTH_HOME/data/profiles/default/1/pkg/$name/data"; done
hearth -q fsck client --repair
run_setup_command upgrade
hearth rollback || report_bug "rollback exited $? after the repair and the upgrade"
if ! is_control; then
  mount -t overlay overlay -o "lowerdir=$HEARTH_HOME,upperdir=$WORK/layers/upper,workdir=$WORK/layers/work,redirect_dir=off" "$WORK/merged" || fail_setup "cannot mount an overlay"
  MOUNT_POINTS=("$WORK/merged" "$WORK/layers"); HEARTH_HOME=$WORK/merged
fi
hearth gc --keep 0 || report_bug "gc exited $?"
build_count=$(find "$HEARTH_HOME/data/local/derived" -name manifest | wc -l)
[ "$build_count" = 1 ] || report_bug "$build_count local builds remain, expected 1"
hearth fsck client || report_bug "fsck exited $?"
report_pass "the previous generation was restored, and the other local build deleted"
