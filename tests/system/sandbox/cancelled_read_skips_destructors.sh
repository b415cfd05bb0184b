#!/bin/bash
# X4 (a sealed build computes what it would on an ordinary Linux machine).
# Trigger: a static program with -fexceptions (as all C++ has) cancels 300 threads, each of which is in a loop of `read`.
# Expected: 300 cleanup handlers run. Got: a varying number, in an output that the builder signs. CONTROL=1 loops on `usleep`.
# Cause: a trapped `read` continues at `hearth_stub_*_entry` in crates/hearth-sandbox/src/helper/seal/stub.s, where the pending
# SIGCANCEL is delivered. The unwind table begins only at `hearth_dispatch`.
# CI: required
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
call='read(descriptor, &byte, 1)'; is_control && call='usleep(10)'
write_root_package
compile_program cancel_threads -fexceptions "-DCALL=$call" <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static volatile int cleanup_count, has_started, descriptor;
static void count_cleanup(void *argument) { cleanup_count++; }
static void *repeat_call(void *argument) {
  char byte;
  pthread_cleanup_push(count_cleanup, 0);
  for (has_started = 1;;) CALL;
  pthread_cleanup_pop(0);
}
int main(void) {
  descriptor = open("/dev/zero", O_RDWR);
  for (int index = 0; index < 300; index++) {
    pthread_t thread;
    has_started = 0;
    pthread_create(&thread, 0, repeat_call, 0);
    while (!has_started) usleep(100);
    usleep(200);
    pthread_cancel(thread), pthread_join(thread, 0);
  }
  printf("%d", cleanup_count);
}
END
write_recipe threads <<<'cancel_threads >$out/result'
report_comparison "cleanup handlers that ran" 300 "$(build_result threads)"
