#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a child exits while its parent, which has no signal handler, blocks in connect with SO_SNDTIMEO.
# Expected: EAGAIN at the timeout. Got: EINTR. CONTROL=1 omits the child.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_child=1; is_control && has_child=0
write_root_package
compile_with_headers connect_socket <<SOURCE
#include <sys/un.h>
int main(void) {
  struct sockaddr_un address = {AF_UNIX, "socket"};
  int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0);
  bind(listener, (void *)&address, sizeof address); listen(listener, 0);
  connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&address, sizeof address);
  setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){2, 0}, sizeof(struct timeval));
  if ($has_child && !fork()) { usleep(500000); _exit(0); }
  connect(client, (void *)&address, sizeof address);
  printf("%s", strerrorname_np(errno));
}
SOURCE
write_recipe connect <<<"connect_socket >\$out/result"
echo "outside the sandbox: $(cd "$WORK" && "$ROOT/bin/connect_socket")"
report_comparison "error of connect" EAGAIN "$(build_result connect)"
