#!/bin/bash
# X7, B4 (only a signal from outside voids a run).
# Trigger: a process kills a child with SIGKILL and exits without reaping it. Its other child then dies of SIGPIPE.
# Expected: an output. Got: "a program outside the sandbox sent signal 9". CONTROL=1 reaps the child.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
reaps_child=0; is_control && reaps_child=1
write_root_package seq
compile_with_headers receive <<'END'
static void *repeat_sleep(void *argument) { for (;;) usleep(300), access("/", 0); }
int main(int argument_count, char **arguments) {
  int sockets[2], parent = getpid(), sender, mode = atoi(arguments[2]);
  char buffer[4];
  pthread_t thread;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!fork()) for (close(sockets[1]);;) write(sockets[0], "a", 1), usleep(200), write(sockets[0], "bcd", 3);
  if (!(sender = fork())) for (;;) kill(parent, 0), usleep(200);
  if (mode & 1) setsockopt(sockets[1], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){9}, sizeof(struct timeval));
  if (mode & 2) pthread_create(&thread, 0, repeat_sleep, 0);
  for (int index = 0; index < 20; index++) recv(sockets[1], buffer, 4, MSG_WAITALL);
  kill(sender, SIGKILL);
  if (atoi(arguments[1])) waitpid(sender, 0, 0);
}
END
write_recipe receive <<<"for index in \$(seq 2000); do receive $reaps_child \$index; done; echo succeeded >\$out/result"
report_comparison result succeeded "$(build_result receive)"
