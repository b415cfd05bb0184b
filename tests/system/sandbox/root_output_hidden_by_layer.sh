#!/bin/bash
# CI: required
# X12, B9 (docs/recipes.md: /pkg/<name> holds "each dependency").
# Trigger: a recipe with a root layer depends on a second output of its root, `root:dev`.
# Expected: /pkg/root/include/feature.h exists, or the recipe is refused. Got: the declared dependency is absent, and the build
# succeeds without the feature. CONTROL=1 has no root layer.
. "$(dirname "$0")/../lib/sandbox.sh"
layers='root_layers = [{ script = ":" }]'; is_control && layers=
write_root_package cp; mkdir "$ROOT/include"; echo text >"$ROOT/include/feature.h"
sed 's/name = "root"/name = "bootstrap"/' "$COLLECTION/root.toml" >"$COLLECTION/bootstrap.toml"
write_recipe root 'outputs = { dev = ["include"] }' <<<'cp -r /pkg/bootstrap/. $out'; sed -i 's/^root = "root"/root = "bootstrap"/' "$COLLECTION/root.toml"
write_recipe program 'build_dependencies = ["root:dev"]' "$layers" <<<'if [ -e /pkg/root/include/feature.h ]; then echo present; else echo absent; fi >$out/result'
result=$(build_result program)
[[ $result != "build exit status 2:"* ]] || is_control || { echo "the recipe was refused: $result"; exit 0; }
report_comparison "header of root:dev" present "$result"
