#!/bin/bash
# CI: required
# Promise: B9 (the upstream build process runs unchanged).
# Trigger: `getrandom` gets a buffer of 9,000 bytes, of which only the first page is writable.
# Expected: 4,096, as on the host. Seen: EFAULT. CONTROL=1 makes the whole buffer writable.
# Cause: seal/emulate.rs treats a partial copy of the bytes as a failure.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_host_comparison.sh"
protection=PROT_NONE; is_control && protection=PROT_WRITE
compare_with_host "result/errno of getrandom" <<END
#include <sys/mman.h>
#include <sys/syscall.h>
int main(void) {
  char *buffer = mmap(0, 16384, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(buffer + 4096, 12288, $protection);
  long result = syscall(SYS_getrandom, buffer, 9000, 0);
  printf("%ld/%d", result, result < 0 ? errno : 0);
}
END
