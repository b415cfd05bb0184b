#!/bin/bash
# Promise: X5. Trigger: a loop with `sleep 1` polls for a directory, a socket or a FIFO, or for a regular file with `test -r`.
# Expected: later dates and file times do not depend on the number of iterations.
# Seen: they are 1 s later if the loop has slept at all. CONTROL=1 makes the job fast in every build.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_polling.sh"
compile_with_headers bind_socket <<'END'
#include <sys/un.h>
int main(void) {
  struct sockaddr_un address = {AF_UNIX, "result"};
  return bind(socket(AF_UNIX, SOCK_STREAM, 0), &address, sizeof address);
}
END
compare_job_speeds 'mkdir result' 'until [ -d result ]; do sleep 1; done' \
  bind_socket 'until [ -S result ]; do sleep 1; done' \
  'mkfifo result' 'until [ -p result ]; do sleep 1; done' \
  'echo >result' 'until [ -r result ]; do sleep 1; done'
