#!/bin/bash
# X7, X4, B9 (docs/sealing.md: resource limits are "fixed").
# Trigger: the builders run with a finite hard stack limit, as after `ulimit -s 8192` or with LimitSTACK=8M, and a recipe runs
# `ulimit -s unlimited`. A hard RLIMIT_NOFILE of 1,024 to 4,095 does the same to `ulimit -n 4096`.
# Expected: such a builder gives the result of any other, or signs nothing. Got: it signs a failure, and the package is `failed`.
# CONTROL=1 restarts the builders without the limit.
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package
write_recipe compiler <<<'ulimit -s unlimited; echo ok >$out/result'
[ "$(build_result compiler)" = ok ] || fail_setup "the recipe fails without the limit"
start_network
prefix=(prlimit --stack=8388608:8388608); is_control && prefix=()
for index in 0 1 2 3 4; do stop_node builder $index; start_node builder $index "${prefix[@]}"; done
PUBLISH_TIMEOUT=30 publish_collection; install_result compiler
report_comparison "signed failures" 0 "$(count_signed_failures compiler)"
