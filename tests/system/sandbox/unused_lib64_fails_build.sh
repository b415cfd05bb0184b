#!/bin/bash
# CI: required
# X10 (docs/recipes.md: "The root is exempt"). Regression: 4ae497b passes.
# Trigger: a build-only tool ships its own copy of a library of the root in lib64, as a prebuilt compiler or SDK does. No search path
# or run path has that directory, and the output uses the root's library.
# Expected: the build succeeds. Got: it fails with "needs libc.so.6 from tool". CONTROL=1 names the directory `private`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
directory=lib64; is_control && directory=private
write_root_package cp mkdir
write_recipe tool <<<"mkdir \$out/$directory; cp $(cd "$ROOT" && find . -name libc.so.6 | head -1 | cut -c2-) \$out/$directory"
write_recipe program 'build_dependencies = ["tool"]' <<<"cp /bin/mkdir \$out/program; echo built >\$out/result"
report_comparison "build of a program that uses the root's libc" built "$(build_result program)"
