#!/bin/bash
# X5 ("Waits last their real duration").
# Trigger: a consumer waits for each item with a new deadline of `time(NULL) + 3`, and a producer computes for 0.4 s per item. The logical
# second does not change, so each deadline has the same value, and the supervisor reuses the real deadline of the first wait.
# Expected: no wait times out. Got: a wait of 3 s times out after less than 0.4 s. CONTROL=1 gives each deadline other nanoseconds.
. "$(dirname "$0")/../lib/sandbox.sh"
nanoseconds=0; is_control && nanoseconds=index
write_root_package
compile_program consume <<SOURCE
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <time.h>
static sem_t items;
static double read_monotonic_seconds(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec + now.tv_nsec / 1e9; }
static void *produce_items(void *unused) {
  for (int index = 0; index < 12; index++) {
    for (double end = read_monotonic_seconds() + 0.4; read_monotonic_seconds() < end;) for (volatile int count = 0; count < 100000; count++);
    sem_post(&items);
  }
  return 0;
}
int main(void) {
  pthread_t producer; sem_init(&items, 0, 0); pthread_create(&producer, 0, produce_items, 0);
  for (int index = 0; index < 12; index++) {
    struct timespec deadline = {time(NULL) + 3, $nanoseconds};
    double start = read_monotonic_seconds();
    if (sem_timedwait(&items, &deadline)) { printf("item %d: %m after %.1f s", index, read_monotonic_seconds() - start); return 0; }
  }
  printf("12 items");
}
SOURCE
write_recipe queue <<<'consume >$out/result'
report_comparison "result of the sealed build" "$("$ROOT/bin/consume")" "$(build_result queue)"
