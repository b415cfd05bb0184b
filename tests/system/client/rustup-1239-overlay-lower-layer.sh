#!/bin/bash
# CI: required
# Report: rust-lang/rustup#1239. Promises: C6 (`gc`), C11 (`fsck client --repair` removes a modified output).
# Trigger: packages were installed in an earlier layer of a container image, so the store is in overlayfs's lower
#   directory. Without `redirect_dir`, as in Docker, renaming such a directory fails with EXDEV.
# Expected: `upgrade`, `gc` and `fsck client --repair` work.
# Got: `gc` and the repair exit 1 with "Invalid cross-device link", every time. The modified program stays installed.
# CONTROL=1 installs into the upper layer.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
write_source_program tool/bin/tool 'echo 1'; write_import_recipe tool 1; write_source_program other/bin/other 'echo intact'; write_import_recipe other 1
publish_collection
mount_tmpfs "$WORK/layers" size=64m; mkdir "$WORK"/layers/{lower,upper,work} "$WORK/merged"
install_packages() { init_client; run_setup_command install tool other; }
is_control || HEARTH_HOME=$WORK/layers/lower install_packages
mount -t overlay overlay -o "lowerdir=$WORK/layers/lower,upperdir=$WORK/layers/upper,workdir=$WORK/layers/work,redirect_dir=off" "$WORK/merged" || fail_setup "cannot mount an overlay"
MOUNT_POINTS=("$WORK/merged" "$WORK/layers"); export HEARTH_HOME=$WORK/merged
! is_control || install_packages
write_source_program tool/bin/tool 'echo 2'; write_import_recipe tool 2; publish_collection
hearth -q upgrade; upgrade_status=$?
hearth -q gc --keep 0; gc_status=$?
echo 'echo modified' >>"$HEARTH_HOME/data/profiles/default/current/pkg/other/bin/other"
hearth -q fsck client --repair; hearth -q upgrade >/dev/null
output=$(hearth run other | xargs)
summary="upgrade exits $upgrade_status and gc $gc_status; after fsck --repair and upgrade, the modified program prints '$output'"
[ "$upgrade_status $gc_status $output" = "0 0 intact" ] || report_bug "$summary"
report_pass "$summary"
