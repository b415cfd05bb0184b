#!/bin/bash
# CI: required
# X4, X7, B4 (only a signal from outside voids a run).
# Trigger: a program ends itself with a POSIX timer that sends SIGKILL, or raises SIGUSR1 with RLIMIT_SIGPENDING at 0.
# Expected: an output. Got: "a program outside the sandbox sent signal", in every run. CONTROL=1 uses SIGTERM and keeps the limit.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
write_root_package
compile_with_headers signal_self <<'END'
#include <sys/resource.h>
int main(int argument_count, char **arguments) {
  int is_control = argument_count > 2;
  if (!strcmp(arguments[1], "timer")) {
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = is_control ? SIGTERM : SIGKILL}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 1000000}}, 0);
    pause();
  }
  if (!is_control) setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0});
  raise(SIGUSR1);
}
END
void_runs=
for option in --keep-going --isolated; do
  for mode in timer limit; do
    write_recipe probe <<<"signal_self $mode ${CONTROL:-} || :; echo succeeded >\$out/result"
    result=$(build_result probe "$option"); echo "$mode with $option: $result"
    [ "$result" = succeeded ] || void_runs+="$mode $option; "
  done
done
report_comparison "void runs" "" "$void_runs"
