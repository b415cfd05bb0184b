# shellcheck shell=bash source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/sandbox_programs.sh"
# Sends SIGTERM to 10 servers whose main thread repeats the C statement $1. The handler runs the statement $2, and then ends that loop.
check_servers_stop() {
  local has_worker=1; is_control && has_worker=0
  write_root_package
  compile_with_headers stop_servers <<SOURCE
#include <poll.h>
volatile sig_atomic_t is_stopping;
void handle_signal(int signal) { $2; is_stopping = 1; }
void *write_files(void *unused) { while (!is_stopping) close(creat("file", 0644)); return NULL; }
int is_sleeping(pid_t process) {
  char path[32], status[64] = {0};
  sprintf(path, "/proc/%d/stat", process);
  int file = open(path, O_RDONLY); read(file, status, sizeof status - 1); close(file);
  return strstr(status, ") S") != NULL;
}
int main(void) {
  int hung_count = 0, pipe_ends[2]; char byte;
  pipe(pipe_ends);
  for (int index = 0; index < 10; index++) {
    pid_t server = fork();
    if (!server) {
      pthread_t thread; struct epoll_event event; int epoll = epoll_create1(0);
      sigaction(SIGTERM, &(struct sigaction){.sa_handler = handle_signal}, NULL);
      if ($has_worker) pthread_create(&thread, NULL, write_files, NULL);
      write(pipe_ends[1], ".", 1);
      while (!is_stopping) { $1; }
      _exit(0);
    }
    read(pipe_ends[0], &byte, 1);
    do usleep(100000); while (!is_sleeping(server));
    kill(server, SIGTERM);
    int poll_count = 0;
    while (!waitpid(server, NULL, WNOHANG) && ++poll_count < 30) usleep(50000);
    if (poll_count == 30) { hung_count++; kill(server, SIGKILL); waitpid(server, NULL, 0); }
  }
  printf("%d", hung_count);
}
SOURCE
  write_recipe servers <<<"stop_servers >\$out/result"
  echo "outside the sandbox: $(cd "$WORK" && "$ROOT/bin/stop_servers")"
  report_comparison "servers of 10 that still wait 1.5 s after SIGTERM" 0 "$(build_result servers)"
}
