#!/bin/bash
# X1, X9, B9: a build's result depends on a concurrent build.
# Trigger: two packages run a dependency's script that locks itself with `flock -n "$0"`, the idiom of flock(1). Concurrent builds
# on one builder mount the same cached inode, so they share its locks.
# Expected: both packages are accepted. Got: a builder signs a failure of the one that starts later. CONTROL=1 publishes them in turn.
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package flock sleep
cat >"$ROOT/bin/generate" <<'SCRIPT'
#!/bin/sh
[ "${FLOCKER:-}" = "$0" ] || FLOCKER=$0 exec flock -en "$0" "$0" "$@"
sleep 3; echo ok
SCRIPT
chmod +x "$ROOT/bin/generate"
start_network
write_recipe first <<<'/bin/generate >$out/result'
! is_control || { publish_collection; sleep 6; }
write_recipe second <<<'/bin/generate >$out/result'
publish_collection; results="$(install_result first) $(install_result second)"
report_comparison "signed failures, and both results" "0 ok ok" "$(count_signed_failures '(first|second)') $results"
