#!/bin/bash
# CI: required
# X4, B9 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a static program has an inline system call whose last instruction before `syscall` is `mov r8d, 1`. rustc emits that for rustix's
# renameat2(RENAME_NOREPLACE). The supervisor takes the bytes 41 b8 01 00 00 00 for
# `mov eax, 1`, and patches the site so that every later execution calls `write`.
# Expected: three renames succeed. Got: the second and third fail with EBADF. CONTROL=1 loads r8d before eax.
. "$(dirname "$0")/../lib/sandbox.sh"
instructions='mov $316, %%eax; mov $1, %%r8d'; is_control && instructions='mov $1, %%r8d; mov $316, %%eax'
write_root_package
compile_program persist <<SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
__attribute__((noinline)) static long rename_without_replacing(const char *source, const char *target) {
  register const char *fourth __asm__("r10") = target;
  long result;
  __asm__ volatile("$instructions; syscall" : "=&a"(result) : "D"((long)AT_FDCWD), "S"(source), "d"((long)AT_FDCWD), "r"(fourth) : "rcx", "r8", "r11", "memory");
  return result;
}
int main(void) {
  for (char name[] = "a"; name[0] <= 'c'; name[0]++) {
    close(creat("temporary", 0644));
    printf("%s=%ld;", name, rename_without_replacing("temporary", name));
  }
}
SOURCE
mkdir "$WORK/native"; expected=$(cd "$WORK/native" && "$ROOT/bin/persist")
write_recipe files <<<'persist >$out/result'
start_network; publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
report_comparison "results of renameat2 in the accepted output" "$expected" "$(install_result files)"
