#!/bin/bash
# CI: skipped, it is slow
# X8 (docs/sandbox.md: failures that the recipe causes, such as 2,560 levels of directories, "are the same on every machine").
# Trigger: a test creates 3,000 nested directories, computes for a while, and removes them. Only a sampling scan enforces the limit.
# Expected: one result. Got: a success on a fast machine, and a signed failure on a slow one, where a scan meets the tree.
# The two builds run one recipe; the second only shares its CPU with busy processes. CONTROL=1 has 2,000 levels.
. "$(dirname "$0")/../lib/sandbox_programs.sh"
depth=3000; is_control && depth=2000
write_root_package
compile_with_headers create_deep_tree <<SOURCE
int main(void) {
  for (int level = 0; level < $depth; level++) if (mkdir("d", 0755) || chdir("d")) return 1;
  for (volatile long index = 0; index < 200000000; index++) continue;
  for (int level = 0; level < $depth; level++) if (chdir("..") || rmdir("d")) return 1;
  printf("ok");
}
SOURCE
write_recipe tree <<<'create_deep_tree >$out/result'
mount_tmpfs "$HEARTH_HOME" size=200m
fast_result=$(build_result tree)
cpu=$(taskset -pc $$ | grep -o '[0-9]*$'); taskset -pc "$cpu" $$ >/dev/null
for _ in $(seq 15); do setsid timeout 60 sh -c 'while :; do :; done' & EXTRA_PIDS+=($!); done
slow_result=$(build_result tree | cut -c1-130)
kill "${EXTRA_PIDS[@]}"
report_comparison "result on an idle machine (expected) and on a busy one (got)" "$fast_result" "$slow_result"
