#!/bin/bash
# CI: required
# X4 (random sources are pinned, and work). Regression: 4ae497b passes.
# Trigger: a build opens urandom through a descriptor of /dev, as /dev/fd/N/urandom.
# Expected: 8 bytes. Got: EACCES. CONTROL=1 uses /proc/self/fd/N/urandom.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
directory=/dev/fd; is_control && directory=/proc/self/fd
write_root_package head wc
write_recipe random <<<"exec 7</dev; head -c 8 $directory/7/urandom | wc -c >\$out/result"
report_comparison "bytes read from $directory/7/urandom" 8 "$(build_result random)"
