#!/bin/bash
# CI: required
# X7. Trigger: the disk corrupts a page of a build's file, and a call other than a plain `read` returns a short count or EFAULT.
# Expected: each run is void. Seen: another output. CONTROL=1 leaves the file intact. The script needs loop devices.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_page_errors.sh"
write_root_package mkfifo
compile_program read_file <<'END'
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>
#define LENGTH 45000
#define TRANSFER(name, call) if (!strcmp(arguments[1], name)) return (call) != LENGTH
int main(int argument_count, char **arguments) {
  static char buffer[LENGTH];
  int file = open("data", O_RDONLY), copy = open("copy", O_CREAT | O_RDWR, 0644), pipe_ends[2], sockets[2];
  char *mapping = mmap(0, LENGTH, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  struct iovec parts[] = {{buffer, 7}, {buffer + 7, LENGTH - 7}};
  pipe(pipe_ends), socketpair(AF_UNIX, SOCK_STREAM, 0, sockets), ftruncate(copy, 2 * LENGTH), lseek(copy, 1, SEEK_SET);
  TRANSFER("pread", pread(file, buffer, LENGTH, 3));
  TRANSFER("readv", readv(file, parts, 2));
  TRANSFER("preadv2", preadv2(file, parts, 2, -1, 0));
  TRANSFER("destination", read(copy, mapping, LENGTH));
  TRANSFER("pwrite", pwrite(copy, mapping, LENGTH, 0));
  TRANSFER("pipe", write(pipe_ends[1], mapping, LENGTH));
  TRANSFER("send", send(sockets[0], mapping, LENGTH, 0));
  TRANSFER("sendfile", sendfile(copy, file, 0, LENGTH));
  TRANSFER("splice", splice(file, &(off_t){0}, pipe_ends[1], 0, LENGTH, 0));
  TRANSFER("range", copy_file_range(file, 0, copy, 0, LENGTH, 0));
  return 1;
}
END
check_corrupt_reads pread readv preadv2 destination pwrite pipe send sendfile splice range
