#!/bin/bash
# X4. Trigger: an `isolated` build runs LeakSanitizer, and strace on a program that forks and sends signals.
# Expected: they work as outside the sandbox, and no run is void. CONTROL=1 traces nothing.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
tracers="'strace -o log' 'strace -f -o log' 'strace -f --seccomp-bpf -e kill -o log' 'strace -D -o log' 'strace -f -b execve -o log'"
write_root_package strace env grep
is_control && tracers='env'
LINK_OPTION=-pie compile_with_headers check_leaks -fsanitize=leak -static-liblsan -static-libgcc <<<'int main(void) {}'
compile_with_headers send_signals <<'END'
static volatile int signal_count;
static void count_signal(int number) { signal_count++; }
int main(void) {
  int status, kill_count = 0;
  signal(SIGALRM, count_signal);
  for (int index = 0; index < 20; index++) {
    pid_t child = fork();
    if (!child) for (;;) pause();
    usleep(index * 100), kill(getpid(), SIGALRM), kill(child, index % 2 ? SIGKILL : SIGTERM), waitpid(child, &status, 0);
    kill_count += WIFSIGNALED(status) && !system("exit 0");
  }
  printf("counts %d %d\n", signal_count, kill_count);
}
END
ldd "$ROOT/bin/check_leaks" | grep -o '/[^ ]*' | xargs cp -L --parents -t "$ROOT"
write_recipe package <<<"check_leaks; for tracer in $tracers; do"'
  $tracer /bin/send_signals | grep -x "counts 20 20" >&2 || echo "$tracer"
done >$out/result'
report_comparison "tracers that failed" "" "$(build_result package --isolated)"
