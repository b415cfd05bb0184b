#!/bin/bash
# CI: required
# X12 (search paths list each declared dependency first).
# Trigger: a dependency's `bin` is a relative symlink to its own `usr/bin`. The same holds for `lib -> lib64`.
# Expected: the build runs the dependency's `tool`. Got: PATH omits the dependency, and the build succeeds with the root's `tool`.
# CONTROL=1 makes `bin` a directory.
. "$(dirname "$0")/../lib/sandbox.sh"
command='ln -s usr/bin $out/bin'; is_control && command='cp -r $out/usr/bin $out/bin'
write_root_package mkdir ln cp chmod
printf '#!/bin/sh\necho root\n' >"$ROOT/bin/tool"; chmod +x "$ROOT/bin/tool"
write_recipe tool <<SCRIPT
mkdir -p \$out/usr/bin; printf '#!/bin/sh\necho dependency\n' >\$out/usr/bin/tool; chmod +x \$out/usr/bin/tool; $command
SCRIPT
write_recipe program 'build_dependencies = ["tool"]' <<<'tool >$out/result'
report_comparison "origin of the tool that the build ran" dependency "$(build_result program)"
