#!/bin/bash
# X8 (what a recipe causes on every machine is its result).
# Trigger: a test opens inotify instances until that fails, and tolerates the error. The limit here is that of a private user namespace.
# Expected: the build succeeds. Got: the run is void, as it is on every builder. CONTROL=1 opens 10 instances.
[ -n "${IS_IN_USER_NAMESPACE:-}" ] || IS_IN_USER_NAMESPACE=1 exec unshare --user --map-root-user --mount "$0"
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
echo 16 >/proc/sys/user/max_inotify_instances || fail_setup "cannot set the namespace's limit"
count=1000; is_control && count=10
write_root_package
compile_with_headers open_instances <<SOURCE
#include <sys/inotify.h>
int main(void) { for (int index = 0; index < $count && inotify_init() >= 0; index++) continue; printf("ok"); }
SOURCE
write_recipe watcher <<<'open_instances >$out/result'
report_comparison "result of the build" ok "$(build_result watcher)"
