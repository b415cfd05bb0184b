#!/bin/bash
# CI: required
# X4, X8 (docs/sandbox.md allows 2,560 levels of directories, because tests of long paths nest about 1,300).
# Trigger: the script nests 1,300 directories and creates a file in each, under `timeout 10`.
# Expected: it takes about a second. Got: the supervisor resolves each file's parent in quadratic time, and the build fails. CONTROL=1 nests 100.
. "$(dirname "$0")/../lib/sandbox_programs.sh"
level_count=1300; is_control && level_count=100
write_root_package timeout
compile_with_headers nest <<SOURCE
int main(void) { for (int level = 0; level < $level_count; level++) if (mkdir("d", 0755) || chdir("d") || close(creat("f", 0644))) return 1; }
SOURCE
write_recipe package <<<"timeout 10 nest; echo nested >\$out/result"
report_comparison result nested "$(build_result package)"
