#!/bin/bash
# CI: required
# X4 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a program moves a directory's 20 files elsewhere, and returns to its position with telldir and seekdir after each. The sealed
# position is an index into a new listing, which has shifted.
# Expected: it moves 20 files. Got: it moves 10, and the build succeeds. CONTROL=1 omits seekdir.
. "$(dirname "$0")/../lib/sandbox.sh"
seek='seekdir(directory, position)'; is_control && seek=
write_root_package
compile_program move_files <<SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  int count = 0; struct dirent *entry;
  mkdir("queue", 0755);
  for (char name[] = "queue/a"; name[6] < 'a' + 20; name[6]++) close(creat(name, 0644));
  for (DIR *directory = opendir("queue"); (entry = readdir(directory));) {
    long position = telldir(directory);
    if (entry->d_name[0] != '.') { count += !renameat(dirfd(directory), entry->d_name, AT_FDCWD, entry->d_name); $seek; }
  }
  printf("%d", count);
}
SOURCE
write_recipe files <<<'move_files >$out/result'
mkdir "$WORK/native"; echo "outside the sandbox: $(cd "$WORK/native" && "$ROOT/bin/move_files")"
report_comparison "files that the sealed build moved" 20 "$(build_result files)"
