#!/bin/bash
# CI: required
# Promise: B9. Trigger: a coroutine whose stack is a local array of `main` (8 KiB) installs a seccomp filter of 1,200 instructions.
# Expected: the other local variables keep their values. Seen: the supervisor's copy of the filter overwrites them.
# CONTROL=1 installs 12 instructions.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
instruction_count=1200; is_control && instruction_count=12
write_root_package
compile_with_headers program <<END
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
static struct sock_filter filter[] = {[0 ... $instruction_count - 1] = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
static void install_filter(void) {
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){$instruction_count, filter})) exit(1);
}
int main(void) {
  static ucontext_t coroutine, caller;
  struct { volatile char data[16384]; char stack[8192]; } locals = {0};
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){locals.stack, 0, sizeof locals.stack}, coroutine.uc_link = &caller;
  makecontext(&coroutine, install_filter, 0), swapcontext(&caller, &coroutine);
  int changed_count = 0;
  for (int index = 0; index < sizeof locals.data; index++) changed_count += locals.data[index] != 0;
  printf("%d", changed_count);
}
END
[ "$("$ROOT/bin/program")" = 0 ] || fail_setup "the program fails outside the sandbox"
write_recipe package <<<'program >$out/result'
report_comparison "changed bytes" 0 "$(build_result package)"
