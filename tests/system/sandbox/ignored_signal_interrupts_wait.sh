#!/bin/bash
# X5 ("Waits last their real duration"), and docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine".
# Trigger: a child exits while its parent, which has no signal handler, blocks in epoll_wait, sigtimedwait, a recv with SO_RCVTIMEO or a
# large write to a pipe. Linux discards the ignored SIGCHLD, but queues it for a traced process.
# Expected: each wait lasts 1 s and the write is complete. Got: EINTR after 0.2 s, and a short write, in the sealed and the isolated
# profile. CONTROL=1 starts no child that exits.
. "$(dirname "$0")/../lib/sandbox.sh"
has_child=1; is_control && has_child=0
write_root_package
compile_program wait_all <<SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>
static char buffer[1 << 20];
static void start_child(void) { if ($has_child && !fork()) { usleep(200000); _exit(0); } }
static void print_result(const char *call, long result) { result < 0 ? printf("%s=%s;", call, strerrorname_np(errno)) : printf("%s=%ld;", call, result); }
int main(void) {
  struct epoll_event event; sigset_t signals; int sockets[2], pipe_ends[2];
  start_child(); print_result("epoll_wait", epoll_wait(epoll_create1(0), &event, 1, 1000));
  sigemptyset(&signals); sigaddset(&signals, SIGUSR1); sigprocmask(SIG_BLOCK, &signals, 0);
  start_child(); print_result("sigtimedwait", sigtimedwait(&signals, 0, &(struct timespec){1, 0}));
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets); setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1, 0}, sizeof(struct timeval));
  start_child(); print_result("recv", recv(sockets[0], buffer, 1, 0));
  pipe(pipe_ends);
  if (!fork()) { close(pipe_ends[1]); sleep(1); while (read(pipe_ends[0], buffer, sizeof buffer) > 0); _exit(0); }
  start_child(); print_result("write", write(pipe_ends[1], buffer, sizeof buffer));
}
SOURCE
write_recipe waits <<<'wait_all >$out/result'
expected=$("$ROOT/bin/wait_all")
report_comparison "sealed and isolated results" "$expected $expected" "$(build_result waits) $(build_result waits --isolated)"
