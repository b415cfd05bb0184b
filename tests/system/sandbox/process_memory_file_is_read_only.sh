#!/bin/bash
# Promise: B9 (the upstream build process runs unchanged).
# Trigger: a program opens /proc/self/mem for writing, and changes one of its variables through it.
# Expected: the variable changes, as on the host. Seen: the open fails with EROFS. CONTROL=1 only reads the file.
# Cause: helper/mounts.rs makes all of /proc read-only, because a builder that is root owns its files on the host.
# Writes to /proc/self/comm fail for the same reason, and `isolated` builds are affected too.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_host_comparison.sh"
is_write=1; is_control && is_write=0
compare_with_host "copied value/errno of open" <<END
int source = 7, destination;
int main(void) {
  int file = open("/proc/self/mem", $is_write ? O_RDWR : O_RDONLY), open_error = file < 0 ? errno : 0;
  if ($is_write) pwrite(file, &source, sizeof source, (off_t)&destination);
  else pread(file, &destination, sizeof source, (off_t)&source);
  printf("%d/%d", destination, open_error);
}
END
