#!/bin/bash
# CI: required
# X7, docs/sandbox.md (a failed read from the disk, and a SIGBUS within a mapped file, void the run).
# Trigger: the disk corrupts the eleventh page of a build's file. The build reads the whole file with one `read`, which returns a short
# count, or passes a mapping of it to `write`, which returns EFAULT, or touches a mapping after `unlink` and `close`, which raises SIGBUS.
# Expected: each run is void. Got: another output. CONTROL=1 leaves the file intact. The script needs loop devices.
# shellcheck source=/dev/null disable=SC2317,SC2329,SC2154
. "$(dirname "$0")/../lib/sandbox_page_errors.sh"
write_root_package mkfifo
compile_program read_file <<'END'
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
  static char buffer[1 << 16];
  struct stat status;
  int file = open("data", O_RDONLY);
  fstat(file, &status);
  if (!strcmp(arguments[1], "whole")) return read(file, buffer, status.st_size) != status.st_size;
  char *mapping = mmap(0, status.st_size, PROT_READ, MAP_PRIVATE, file, 0);
  if (!strcmp(arguments[1], "copy")) return write(creat("copy", 0644), mapping + 40960, 4096) != 4096;
  unlink("data"), close(file);
  return !mapping[41000];
}
END
check_corrupt_reads whole copy removed
