#!/bin/bash
# CI: required
# Promise: B9 (the upstream build process runs unchanged).
# Trigger: a program reads 100 bytes of /dev/urandom with `pread`, and 100 with `sendfile` to a socket.
# Expected: both return 100, as on the host. Seen: ESPIPE and EINVAL. CONTROL=1 reads /dev/zero.
# Cause: the supervisor substitutes a socket for the device.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_host_comparison.sh"
device=/dev/urandom; is_control && device=/dev/zero
compare_with_host "result/errno of pread and sendfile" <<END
#include <sys/sendfile.h>
static void print_result(long result) { printf("(%ld/%d)", result, result < 0 ? errno : 0); }
int main(void) {
  char buffer[100];
  int device = open("$device", O_RDONLY), sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  print_result(pread(device, buffer, sizeof buffer, 0));
  print_result(sendfile(sockets[0], device, 0, sizeof buffer));
}
END
