#!/bin/bash
# CI: required
# X6, X4 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a program has a SIGSEGV handler, as a garbage collector does, and runs `cpuid` or `rdtsc` while it blocks all signals. Under
# `serial` the instruction faults, and the kernel resets the handler of a blocked SIGSEGV before the supervisor discards the signal.
# Expected: the handler runs at the later fault. Got: the program crashes, and the build fails. CONTROL=1 does not block SIGSEGV.
. "$(dirname "$0")/../lib/sandbox.sh"
grep -q cpuid_fault /proc/cpuinfo || fail_setup "the processor lacks cpuid_fault"
fill_set=sigfillset; is_control && fill_set=sigemptyset
write_root_package
compile_program collect <<SOURCE
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <x86intrin.h>
static volatile char *page;
static void handle_fault(int signal) { mprotect((void *)page, 4096, PROT_READ | PROT_WRITE); }
int main(void) {
  sigset_t signals, previous;
  page = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); signal(SIGSEGV, handle_fault);
  $fill_set(&signals); sigprocmask(SIG_BLOCK, &signals, &previous);
  volatile unsigned long long cycle_count = __rdtsc();
  sigprocmask(SIG_SETMASK, &previous, 0);
  *page = 1; printf("ok");
}
SOURCE
write_recipe runtime <<<'collect >$out/result'
report_comparison "result of the serial build" "$(build_result runtime)" "$(build_result runtime --serial)"
