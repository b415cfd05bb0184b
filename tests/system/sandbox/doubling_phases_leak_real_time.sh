#!/bin/bash
# CI: skipped, it is slow
# X4 (docs/sealing.md: the wall clock is pinned).
# Trigger: a generator computes 8 tables, each twice the size of the one before, and dates each. It reads the clock 8 times and waits for no
# deadline. It runs for 41 s.
# Expected: the same dates from two builds. Got: the last ones are real times. CONTROL=1 computes 8 tables of equal size.
# shellcheck disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
first_seconds=0.16 factor=2; is_control && first_seconds=5 factor=1
write_root_package
compile_with_headers generate <<SOURCE
// The monotonic clock is real, so the work takes the same time on every machine.
static double read_seconds(void) { struct timespec time; clock_gettime(CLOCK_MONOTONIC, &time); return time.tv_sec + time.tv_nsec / 1e9; }
int main(void) {
  double seconds = $first_seconds;
  for (int index = 0; index < 8; index++, seconds *= $factor) {
    for (double end = read_seconds() + seconds; read_seconds() < end;) for (volatile int count = 0; count < 1000000; count++);
    struct timeval time; gettimeofday(&time, NULL);
    printf("%ld.%06ld ", time.tv_sec - 1704067200, time.tv_usec);
  }
}
SOURCE
write_recipe tables <<<'generate >$out/result'
HEARTH_HOME=$WORK/other build_result tables >"$WORK/other.txt" &
actual=$(build_result tables); wait $!; expected=$(cat "$WORK/other.txt")
[[ $expected$actual != *"build exit status"* ]] || fail_setup "$expected $actual"
report_comparison "dates of the first build (expected) and the second (got)" "$expected" "$actual"
