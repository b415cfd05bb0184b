#!/bin/bash
# X4, docs/sandbox.md (an ignored signal interrupts nothing).
# Trigger: a threaded process receives with MSG_WAITALL from a socket with a timeout of 60 s, while it gets ignored signals.
# Expected: each receive is complete. Got: some are short. CONTROL=1 sets no timeout.
# Cause: `is_transfer_interrupted` in crates/hearth-sandbox/src/helper/seal/restarts.rs excludes every call with a timeout, so the
# call is not continued if another thread dequeues the signal.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
timeout_seconds=60; is_control && timeout_seconds=0
write_root_package
LINK_OPTION=-pie compile_with_headers receive <<'END'
static void *repeat_sleep(void *argument) { for (;;) usleep(300); }
int main(int argument_count, char **arguments) {
  int sockets[2], short_count = 0;
  char buffer[4];
  pthread_t thread;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!fork()) for (;;) write(sockets[0], "a", 1), usleep(50), write(sockets[0], "bcd", 3);
  if (!fork()) for (;;) kill(getppid(), SIGWINCH), usleep(200);
  setsockopt(sockets[1], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){atoi(arguments[1])}, sizeof(struct timeval));
  pthread_create(&thread, 0, repeat_sleep, 0);
  for (int index = 0; index < 3000; index++) short_count += recv(sockets[1], buffer, 4, MSG_WAITALL) != 4;
  printf("%d", short_count);
}
END
write_recipe receive <<<"receive $timeout_seconds >\$out/result"
report_comparison "short receives, sealed and isolated" "0 0" "$(build_result receive) $(build_result receive --isolated)"
