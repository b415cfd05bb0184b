#!/bin/bash
# CI: skipped, it is slow
# X5 (docs/sealing.md: "whole seconds repeat under `make -j`, and those are what `tar`, `gzip`, `zip` and `ar` store").
# Trigger: one job of `make -j2` runs `ar` and `ranlib` for a static library of 40 MB, as CMake and libtool do. `ranlib` rewrites it with the
# same bytes. Another job writes manual pages, and the recipe stores them with `tar`.
# Expected: one output in 6 builds. Got: several, because the rewrite advances the file clock by 1 s. CONTROL=1 uses a library of 30 MB.
# shellcheck disable=SC2016
. "$(dirname "$0")/../lib/sandbox.sh"
library_bytes=40000000; is_control && library_bytes=30000000
write_root_package make ar ranlib cp tar md5sum mkdir seq
echo "char table[$library_bytes] = {1};" | gcc -c -x c - -o "$ROOT/bin/table.o" || fail_setup "cannot compile table.o"
write_recipe library <<'SCRIPT'
mkdir pages; echo text >page
printf 'all: library.a manual\nlibrary.a:\n\tar qcD library.a /bin/table.o\n\tranlib -D library.a\n' >Makefile
printf 'manual:\n\tfor index in $$(seq 500); do cp page pages/$$index; done\n' >>Makefile
make -sj2
tar -cf - pages | md5sum >$out/result
SCRIPT
results=$(for _ in $(seq 6); do build_result library; done | sort -u)
[[ -n $results && $results != *"build exit status"* ]] || fail_setup "$results"
report_comparison "distinct outputs of 6 builds" 1 "$(wc -l <<<"$results")"
