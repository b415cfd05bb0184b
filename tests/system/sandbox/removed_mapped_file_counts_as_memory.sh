#!/bin/bash
# CI: required
# X7. Trigger: on Btrfs, a build fills a mapping of a removed and closed file with 64 MiB, under a `disk_bytes` of 16 MiB.
# Expected: it exceeds the limit. Seen: it succeeds. CONTROL=1 uses no Btrfs. The script needs loop devices.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_page_errors.sh"
write_root_package
compile_program hold_file <<'END'
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  int file = fileno(tmpfile());
  ftruncate(file, 64 << 20);
  char *mapping = mmap(0, 64 << 20, PROT_WRITE, MAP_SHARED, file, 0);
  close(file), memset(mapping, 1, 64 << 20), sleep(20);
}
END
is_control || mount_btrfs_home
echo 'disk_bytes = 16777216' >"$WORK/limits.toml"
write_recipe package <<<"hold_file; echo succeeded >\$out/result"
result=$(build_result package --limits-file "$WORK/limits.toml"); echo "$result"
[[ $result == *disk_bytes* ]]
