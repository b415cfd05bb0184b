#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine"), X7.
# Trigger: an `isolated` build calls `recv` with MSG_WAITALL on a Unix socket, and a shorter message with SCM_RIGHTS ends the call.
# Expected: it returns at once. Got: it blocks until an alarm. CONTROL=1 requests only the length of that message.
# Cause: `Restarts::rewind_interrupted_call` in crates/hearth-sandbox/src/helper/seal/restarts.rs repeats each short blocking transfer,
# although no signal has ended it.
# CI: required
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_trigger=1; is_control && has_trigger=0
write_root_package
compile_with_headers run_case <<SOURCE
void report_timeout(int number) { write(1, "blocked for 3 s", 15); _exit(0); }
int main(void) {
  char data[99] = {0}; int sockets[2];
  struct { struct cmsghdr header; int descriptor; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 0};
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  sendmsg(sockets[0], &(struct msghdr){NULL, 0, &(struct iovec){data, 5}, 1, &control, sizeof control}, 0);
  signal(SIGALRM, report_timeout); alarm(3);
  if (recv(sockets[1], data, $has_trigger ? sizeof data : 5, MSG_WAITALL) == 5) printf("returned");
}
SOURCE
write_recipe program <<<"run_case >\$out/result"
[ "$(cd "$WORK" && "$ROOT/bin/run_case")" = "returned" ] || fail_setup "the program fails outside the sandbox"
report_comparison "result" "returned" "$(build_result program --isolated)"
