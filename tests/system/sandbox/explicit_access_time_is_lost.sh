#!/bin/bash
# CI: required
# X4 ("A sealed build computes what it would on an ordinary Linux machine"; docs/sealing.md now states this exception).
# Regression: 4ae497b passes.
# Trigger: a build sets a file's two times and reads them back without reading the file, as test suites of utime do.
# Expected: both times. Got: the modification time twice. CONTROL=1 sets equal times.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
access_time=1000; is_control && access_time=2000
write_root_package stat touch
write_recipe times <<<"touch -m -d @2000 file; touch -a -d @$access_time file; stat -c '%X %Y' file >\$out/result"
report_comparison "access and modification time" "$access_time 2000" "$(build_result times)"
