#!/bin/bash
# Needs: host network
# X10 (a need is "an executable that a binary names"). Regression: 4ae497b passes.
# Trigger: a runtime dependency installs include/shape.h as a symbolic link, as libpng does, and the header has an inline assert.
# Its __FILE__ puts the path under /pkg/.search into the program.
# Expected: the build succeeds. Got: it fails, because the program "needs" the header. CONTROL=1 installs a copy instead of the link.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
install_command='ln -s'; is_control && install_command='cp'
"$(dirname "$0")/../../../examples/make-toolchain.sh" "$COLLECTION/sources/toolchain" gcc libc6-dev make || fail_setup "cannot make the toolchain"
printf '[[package]]\nname = "root"\nversion = "1"\nimport = { path = "sources/toolchain" }\n' >"$COLLECTION/root.toml"
write_recipe shape <<SCRIPT
mkdir -p \$out/include/shape1; cd \$out/include
printf '#include <assert.h>\nstatic inline int get_area(int side) { assert(side > 0); return side * side; }\n' >shape1/shape.h
$install_command shape1/shape.h shape.h
SCRIPT
write_recipe program 'runtime_dependencies = ["shape"]' <<'SCRIPT'
printf '#include <shape.h>\nint main(int count, char **arguments) { return get_area(count) != 1; }\n' >main.c
gcc main.c -o $out/program; $out/program; echo built >$out/result
SCRIPT
report_comparison "build of a program that includes the header" built "$(build_result program)"
