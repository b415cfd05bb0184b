#!/bin/bash
# CI: required
# X10 ("A build fails if its output needs an input that is not installed with it").
# Trigger: a build-only dependency has bin -> usr/bin, and an output script has the interpreter /pkg/tool/bin/interpreter, which is
# the path that PATH gives.
# Expected: the build fails and names the need. Got: it succeeds. CONTROL=1 makes bin a directory.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
install_command='ln -s'; is_control && install_command='cp -r'
write_root_package cp ln mkdir
write_recipe tool <<<"cd \$out; mkdir -p usr/bin; cp /bin/sh usr/bin/interpreter; $install_command usr/bin bin"
write_recipe program 'build_dependencies = ["tool"]' <<<"echo '#!/pkg/tool/bin/interpreter' >\$out/script; echo built >\$out/result"
result=$(build_result program)
[[ $result != *'script needs'* ]] || result=refused
report_comparison "build of a script with a build-only interpreter" refused "$result"
