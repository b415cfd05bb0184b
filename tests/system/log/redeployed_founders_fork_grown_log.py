#!/usr/bin/env python3
# Promise: O6; docs/recovery.md: "Once a replica holds an entry, a founder with no vote and no entry counts as a lost disk,
#   whatever its marker."
# Trigger: a log of three founders grows to five voters, and acknowledges a yank. In an outage of all five, the founders lose
#   their disks and are deployed again with their founding markers. Replicas 4 and 5 start first, and then the founders.
# Expected: the replicas wait for an operator, or serve the yank.
# Got: the founders start an empty log under the same network id, and acknowledge appends.
# CONTROL=1 omits the markers.
import shutil

from log_devnet import IS_CONTROL, Publisher, run_case, wait_until
from log_replicas import append_advisory, restore_founding_marker, start_grown_log, start_replicas, stop_replicas


def check_promise(devnet):
    replicas, publisher = start_grown_log(devnet, 5), Publisher(devnet)
    append_advisory(replicas, publisher, "before-the-loss")
    stop_replicas(replicas)
    for replica in replicas[:3]:
        shutil.rmtree(replica.data_directory)
        if not IS_CONTROL:
            restore_founding_marker(replica)
    for replica in replicas[3:]:
        replica.start_process()
    wait_until(lambda: all(replica.get_status() for replica in replicas[3:]), 5)
    start_replicas(replicas[:3])
    if not wait_until(replicas[0].is_healthy, 15):
        return True, f"replica 1 waits for {replicas[0].get_status()['waiting_for']}"
    has_yank = any(b"before-the-loss" in leaf for leaf in replicas[0].read_leaves())
    index = append_advisory(replicas[:3], publisher, "after-the-loss")
    print(*(replica.get_status() for replica in replicas), sep="\n")
    return has_yank, f"the founders resumed by themselves and acknowledged leaf {index}; they serve the earlier yank: {has_yank}"


run_case(check_promise)
