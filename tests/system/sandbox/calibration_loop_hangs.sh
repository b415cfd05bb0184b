#!/bin/bash
# CI: skipped, it is slow
# X17, X4 (docs/sealing.md: "If a process keeps reading the clock for 30 real seconds without a wait, its own clock runs at the real rate").
# Trigger: a calibration loop doubles its work until the wall clock shows that one round takes 0.2 s, as Perl's Time-HiRes/t/alarm.t does.
# The real rate also needs 33 readings, which is not documented, and this loop takes two for each doubling.
# Expected: it ends after about 33 s (0.5 s on the host). Got: it would end after 70 minutes; the case stops it at 80 s. With a factor of
# 10 it never ends. CONTROL=1 reads the clock 4 more times in each round.
. "$(dirname "$0")/../lib/sandbox_programs.sh"
extra_reading_count=0; is_control && extra_reading_count=4
write_root_package
compile_with_headers calibrate <<SOURCE
static double read_clock(clockid_t clock) { struct timespec time; clock_gettime(clock, &time); return time.tv_sec + time.tv_nsec / 1e9; }
// The monotonic clock is real, so the work takes the same time on every machine.
static void compute(double seconds) { for (double end = read_clock(CLOCK_MONOTONIC) + seconds; read_clock(CLOCK_MONOTONIC) < end;) continue; }
int main(void) {
  for (double seconds = 0.032, elapsed = 0; elapsed < 0.2; seconds *= 2) {
    for (int index = 0; index < $extra_reading_count; index++) read_clock(CLOCK_REALTIME);
    double start = read_clock(CLOCK_REALTIME);
    compute(seconds);
    elapsed = read_clock(CLOCK_REALTIME) - start;
  }
  printf("ok");
}
SOURCE
[ "$("$ROOT/bin/calibrate")" = ok ] || fail_setup "the program fails outside the sandbox"
write_recipe package <<<'calibrate >$out/result'
start_seconds=$SECONDS; result=$(BUILD_TIMEOUT=80 build_result package)
report_comparison "result after $((SECONDS - start_seconds)) s" ok "$result"
