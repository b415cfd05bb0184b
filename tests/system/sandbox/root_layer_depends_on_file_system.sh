#!/bin/bash
# CI: required
# X9, U6 (docs/sandbox.md: a script on a real copy "is slower, and gives the same layer").
# Trigger: a second root layer stores `ls -l` of a directory that it has changed. The link count is 1 through overlayfs, and 4 on the real
# copy that a data directory without user attributes or on overlayfs (a container) gets.
# Expected: one output on both machines. Got: two. CONTROL=1 uses two plain directories.
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package cp mkdir ls
write_recipe program '' 'root_layers = [{ script = "mkdir -p /usr/share/one /usr/share/two" }, { script = "echo 1 >/usr/share/file; ls -ld /usr/share >/usr/listing" }]' <<<'cp /usr/listing $out/result'
mkdir "$WORK"/{lower,upper,work,container}
is_control || { mount -t overlay overlay -o "lowerdir=$WORK/lower,upperdir=$WORK/upper,workdir=$WORK/work" "$WORK/container" && MOUNT_POINTS+=("$WORK/container"); } || fail_setup "cannot mount overlayfs"
report_comparison "result in a plain directory (expected) and on overlayfs (got)" "$(build_result program)" "$(HEARTH_HOME=$WORK/container/home build_result program)"
