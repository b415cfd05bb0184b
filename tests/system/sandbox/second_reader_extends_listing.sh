#!/bin/bash
# CI: required
# X4 (directory order is pinned). Regression: 4ae497b passes.
# Trigger: a program lists a directory of 3,000 files and writes out-NAME beside each. Meanwhile the directory is listed a second
# time, as a parallel job's glob would. That replaces the first reader's listing, so it gets every file that it has written.
# Expected: the listing ends. Got: it is still going after 30,000 entries. CONTROL=1 omits the second reader.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_second_reader=1; is_control && has_second_reader=0
write_root_package
compile_with_headers convert_files <<SOURCE
#include <dirent.h>
int main(void) {
  char name[300]; int entry_count = 0;
  for (int index = 0; index < 3000; index++) { sprintf(name, "file%d", index); close(creat(name, 0644)); }
  DIR *directory = opendir(".");
  for (struct dirent *entry; entry_count < 30000 && (entry = readdir(directory));) {
    if (entry->d_name[0] == '.') continue;
    sprintf(name, "out-%s", entry->d_name); close(creat(name, 0644));
    if (++entry_count % 500 == 0 && $has_second_reader) { DIR *second = opendir("."); while (readdir(second)) {} closedir(second); }
  }
  fprintf(stderr, "%d entries\n", entry_count);
  printf(entry_count < 30000 ? "ended" : "not ended after 30000 entries");
}
SOURCE
write_recipe files <<<"convert_files >\$out/result"
mkdir "$WORK/native"; echo "outside the sandbox: $(cd "$WORK/native" && "$ROOT/bin/convert_files")"
report_comparison "listing of 3000 files" ended "$(build_result files)"
