# shellcheck shell=bash source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/sandbox_steps.sh"
# Puts HEARTH_HOME on a new Btrfs file system at $WORK/disk, whose image is $WORK/image.
mount_btrfs_home() {
  mkdir "$WORK/disk"
  { truncate -s 1T "$WORK/image" && mkfs.btrfs -q -K -m single "$WORK/image" >/dev/null && mount -o loop "$WORK/image" "$WORK/disk"; } ||
    fail_setup "cannot mount Btrfs"
  MOUNT_POINTS+=("$WORK/disk"); export HEARTH_HOME=$WORK/disk/home
}
