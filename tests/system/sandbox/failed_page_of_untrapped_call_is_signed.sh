#!/bin/bash
# X7. Trigger: the disk corrupts a page of a build's file, and a sealed build passes a mapping of it to `sigprocmask`, which returns EFAULT.
# Expected: the run is void. Seen: another output. CONTROL=1 leaves the file intact. The script needs loop devices.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_page_errors.sh"
write_root_package mkfifo
compile_program read_file <<'END'
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
  char *mapping = mmap(0, 45000, PROT_READ, MAP_PRIVATE, open("data", O_RDONLY), 0);
  return syscall(SYS_rt_sigprocmask, 0, mapping + 41000, 0, 8) != 0;
}
END
check_corrupt_reads mask
