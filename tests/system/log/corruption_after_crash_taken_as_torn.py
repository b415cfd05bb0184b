#!/usr/bin/env python3
# Promise: O14, O6.
# Trigger: replicas 1 to 3 acknowledge a yank while 4 and 5 are down, and are killed at once. Replicas 1 and 2 lose their
#   disks, and one bit flips in the last entry of replica 3.
# Expected: the log waits for an operator, or still holds the yank.
# Got: replica 3 takes the entry for a torn write, and the log resumes without the yank.
# CONTROL=1 flips no bit.
import shutil

import log_devnet
from log_devnet import IS_CONTROL, Publisher, run_case, wait_until
from log_replicas import append_advisory, start_log, start_replicas, stop_replicas


def check_promise(devnet):
    replicas, publisher = start_log(devnet), Publisher(devnet)
    stop_replicas(replicas[3:])
    append_advisory(replicas[:3], publisher, "acknowledged")
    stop_replicas(replicas[::-1])
    for replica in replicas[:2]:
        shutil.rmtree(replica.data_directory)
    segment = max(replicas[2].data_directory.glob("raft/*.segment"))
    if not IS_CONTROL:
        log_devnet.flip_bit(segment, segment.read_bytes().index(b"acknowledged"))
    start_replicas(replicas)
    if not wait_until(replicas[0].is_healthy, 12):
        return True, f"replica 1 waits for {replicas[0].get_status()['waiting_for']}"
    has_yank = any(b"acknowledged" in leaf for leaf in replicas[0].read_leaves())
    return has_yank, f"the log resumed unaided; it holds the yank: {has_yank}"


run_case(check_promise)
