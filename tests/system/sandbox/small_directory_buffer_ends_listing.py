#!/usr/bin/env python3
# CI: required
# Promises X4 and U6 (sealing pins the order of a directory, not its content).
# Trigger: plain use. A program lists a directory with `getdents64`, and doubles its small buffer on EINVAL, as getdents(2) specifies.
# Expected: 5 entries.
# Got: in a sealed build the call returns 0, the end of the directory, at the first entry that does not fit. The build sees 3.
# CONTROL=1 uses the `isolated` profile.
from package_devnet import *

SOURCE = """
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int main() {
    char buffer[4096];
    int descriptor = open("directory", O_RDONLY), size = 32, entry_count = 0;
    for (long length; (length = syscall(SYS_getdents64, descriptor, buffer, size));) {
        if (length < 0 && (errno != EINVAL || (size *= 2) > sizeof buffer)) return 1;
        for (int offset = 0; offset < length; offset += *(unsigned short *)(buffer + offset + 16)) entry_count++;
    }
    printf("%d\\n", entry_count);
}
"""


def check_case(network):
    network.write_root_package("mkdir")
    network.compile_program("count-entries", SOURCE)
    script = "mkdir -p directory/a directory/b-with-a-longer-name directory/c; count-entries >$out/result"
    result = network.build_result(format_command_package("tool", 1, script, "", 'profile = "isolated"' if IS_CONTROL else ""), "tool")
    require(result.isdigit(), result)
    return result == "5", f"directory entries: expected 5, got {result}"


run_case(check_case)
