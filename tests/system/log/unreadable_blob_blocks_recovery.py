#!/usr/bin/env python3
# Tier: timed
# CI: required
# Promise: O6 ("A replica with an empty, restored or corrupt disk recovers with its key file"), L10, O1.
# Trigger: the content of one source becomes unreadable on replica 1, the leader: strace makes its positioned reads of
#   that one file fail with EIO, as a bad sector does. Replicas 2 to 4 hold intact copies. Replica 5 starts with an empty disk.
# Expected: it copies the source from a replica that has it intact, and becomes healthy.
# Got: it asks only replica 1, fails, and starts its recovery again, without end. Replica 1 neither exits nor
#   replaces its copy.
# CONTROL=1 injects no error.
import contextlib
import shutil
import subprocess
from pathlib import Path

from log_devnet import IS_CONTROL, require, run_case, wait_until

SOURCE_BYTES = 2 << 20


def find_source(replica):
    paths = replica.data_directory.glob("blobs/*/[0-9a-f]*")
    return next((path for path in paths if path.stat().st_size >= SOURCE_BYTES), None)


def is_traced(pid):
    with contextlib.suppress(OSError):
        return all("TracerPid:\t0\n" not in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))


def check_promise(devnet):
    devnet.start_network()
    first, last = devnet.replicas[0], devnet.replicas[-1]
    for node in devnet.nodes[5:]:
        node.stop_process()
    devnet.publish_package("large", source_bytes=SOURCE_BYTES)
    require(wait_until(lambda: all(map(find_source, devnet.replicas)), 70), "the source is not on five replicas")
    for _ in range(30):
        # A restart of the whole group empties the blob caches, and the lowest id campaigns first.
        for replica in devnet.replicas:
            replica.stop_process()
        for replica in devnet.replicas:
            replica.start_process()
        devnet.wait_for_health()
        if devnet.find_leader() is first:
            break
    last.stop_process()
    shutil.rmtree(last.data_directory)
    require(devnet.find_leader() is first, "replica 1 is not the leader")
    if not IS_CONTROL:
        calls = "pread64,preadv,preadv2"
        options = ["-f", "-qq", "-o", "/dev/null", "-P", find_source(first), "-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO"]
        tracer = subprocess.Popen(["strace", *options, "-p", str(first.pid)])
        require(wait_until(lambda: is_traced(first.pid) or not first.is_running(), 30), f"strace ({tracer.poll()}) did not attach to replica 1")
    last.start_process()

    def check_recovery():
        # "An I/O error ends the process" is a valid response too, after which the operator restarts replica 1.
        if not first.is_running():
            first.start_process()
        return last.is_healthy()

    if wait_until(check_recovery, 75):
        return True, f"replica 5 recovered under leader {last.get_status().get('leader_id')}"
    return False, f"replica 5 is `{last.get_status().get('role')}` 75 s after its start: {last.read_log_tail()}"


run_case(check_promise)
