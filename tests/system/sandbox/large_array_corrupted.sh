#!/bin/bash
# CI: required
# X4, B9 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a program that is not position independent has a static array of 2.1 GB, which covers address 0x78000000, and reads the
# monotonic clock. The stub ignores the failure of its `mmap`, and stores its variables in the array.
# Expected: the array stays zero and file times are logical, or the build is refused. Got: a successful build in which the array has
# changed and `stat` shows the real time. CONTROL=1 uses an array of 1 GB.
. "$(dirname "$0")/../lib/sandbox.sh"
length=262000000; is_control && length=125000000
write_root_package
LINK_OPTION=-no-pie compile_program count_elements <<SOURCE
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
volatile long table[$length];
int main(void) {
  struct timespec start; struct stat status; long count = 0;
  clock_gettime(CLOCK_MONOTONIC, &start);
  for (long index = 0; index < $length; index++) count += table[index] != 0;
  fstat(1, &status);
  printf("%ld changed elements, file time %ld", count, status.st_mtime);
}
SOURCE
write_recipe table <<<'count_elements >$out/result'
result=$(build_result table)
[[ $result != "build exit status"* ]] || is_control || { echo "the build was refused: $result"; exit 0; }
report_comparison "result of the sealed build" "0 changed elements, file time 1704067200" "$result"
