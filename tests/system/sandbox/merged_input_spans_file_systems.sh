#!/bin/bash
# CI: required
# X4, X1 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine"; docs/recipes.md: /pkg/NAME is a dependency).
# Trigger: a recipe depends on two outputs of one package, and copies it with `cp -ax`; `find -xdev`, `rsync -x` and
# `tar --one-file-system` act alike. The outputs are merged in a tmpfs with a bind mount for each entry, so their devices differ.
# Expected: the copy has the header. Got: its directory is empty, and the build succeeds. CONTROL=1 puts the header into `out`.
. "$(dirname "$0")/../lib/sandbox.sh"
outputs='outputs = { dev = ["include"] }' dependencies='"library", "library:dev"'; is_control && outputs='' dependencies='"library"'
write_root_package mkdir cp ls
write_recipe library "$outputs" <<<'mkdir $out/include $out/lib; echo 1 >$out/include/library.h; echo 2 >$out/lib/library.a'
write_recipe bundle "build_dependencies = [$dependencies]" <<<'cp -ax /pkg/library copy; echo $(ls copy/include) >$out/result'
report_comparison "headers in the copy" library.h "$(build_result bundle)"
