#!/bin/bash
# X7 (docs/sealing.md: resource limits are "fixed").
# Trigger: `hearth build` runs under a hard limit on the stack or on open files that is below the sandbox's.
# Expected: it names that limit. Got: the recipe fails. CONTROL=1 sets no limit.
# CI: required
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package
write_recipe compiler <<<"ulimit -s unlimited; ulimit -n 4096; echo succeeded >\$out/result"
for case in s:RLIMIT_STACK n:RLIMIT_NOFILE; do
  result=$(is_control || ulimit "-${case%:*}" 4000; build_result compiler)
  expected="the hard limit ${case#*:}"; is_control && expected=succeeded
  echo "expected '$expected', got '$result'"; [[ $result == *"$expected"* ]] || exit 1
done
