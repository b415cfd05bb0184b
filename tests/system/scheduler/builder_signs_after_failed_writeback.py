#!/usr/bin/env python3
# Promise: X7 (a run that is hit by a full disk is not signed, and is reassigned).
# Trigger: one builder's thinly provisioned disk is full for a moment during a build. The writeback of a file fails, and the
#   kernel later reclaims the file's clean pages.
# Expected: the run is void, and the deterministic package is accepted.
# Got: the builder signs an output that was computed without the file's data.
#   On three operators the package then stays uninstallable.
# CONTROL=1 writes back and reclaims the same pages, but the disk is not full. The script needs a loop device.
import ctypes
import os
import time

from power_devnet import IS_CONTROL, format_output, require, run_case, wait_until

SYNC_FILE_RANGE_WRITE = 2
FILE_BYTES = 6888896


def reclaim_pages(path):
    """Does what memory pressure does: starts the writeback, without consuming its error, and drops the clean pages."""
    with open(path, "rb") as file:
        ctypes.CDLL(None).sync_file_range(file.fileno(), ctypes.c_int64(0), ctypes.c_int64(0), SYNC_FILE_RANGE_WRITE)
        time.sleep(1)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    builder = devnet.list_nodes("builder")[0]
    devnet.write_root_package("seq", "sleep", "cat", "wc")
    devnet.publish_collection("--wait", "--timeout", 60)
    devnet.move_to_disks([builder], size_mib=1536)
    devnet.write_command_package("numbers", "seq 1000000 >numbers.txt; sleep 6; cat numbers.txt | wc -l >$out/line-count")
    devnet.publish_collection()
    find_file = lambda: next((path for path in builder.data_directory.rglob("numbers.txt") if path.stat().st_size == FILE_BYTES), None)
    path = require(wait_until(find_file, 30), "the build did not start within 30 s")
    if not IS_CONTROL:
        builder.disk.exhaust_backing_storage()
    reclaim_pages(path)
    builder.disk.extend_backing_storage()
    devnet.run_hearth("status", "--wait", "--timeout", 60, check=False)
    explanation = devnet.run_hearth("why", "numbers", check=False)
    print(explanation.stdout, explanation.stderr)
    install = devnet.run_hearth("install", "numbers", check=False)
    has_dissent = " differs " in explanation.stdout
    return install.returncode == 0 and not has_dissent, f"dissent in the log: {has_dissent}; install exits {install.returncode}: {format_output(install)}"


run_case(check_promise)
