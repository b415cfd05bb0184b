#!/usr/bin/env python3
# Promise: O6, L5.
# Trigger: as in redeployed_founders_fork_grown_log.py, but replicas 4 and 5 start only after the founders have begun an empty log.
# Expected: the founders stop, also after a restart. Once their disks are emptied, the log resumes from replicas 4 and 5.
# Got: they serve the second log for good.
# CONTROL=1 omits the markers.
import shutil

from log_devnet import IS_CONTROL, Publisher, require, run_case, wait_until
from log_replicas import append_advisory, restore_founding_marker, start_grown_log, start_replicas, stop_replicas


def check_promise(devnet):
    replicas, publisher = start_grown_log(devnet, 5), Publisher(devnet)
    founders = replicas[:3]
    index = append_advisory(replicas, publisher, "before-the-loss")
    require(wait_until(lambda: all(each.get_status()["log_size"] > index for each in replicas), 30), "a replica lacks the yank")
    stop_replicas(replicas)
    for replica in founders:
        shutil.rmtree(replica.data_directory)
        if not IS_CONTROL:
            restore_founding_marker(replica)
    start_replicas(founders)
    if not IS_CONTROL:
        devnet.wait_for_health(founders)
    start_replicas(replicas[3:])
    if not wait_until(lambda: not any(each.is_healthy() for each in founders), 15):
        return False, "the founders serve a second log 15 s after replicas 4 and 5 have started"
    stop_replicas(replicas)
    for replica in founders:
        replica.start_process()
    if wait_until(lambda: any(each.is_healthy() for each in founders), 8):
        return False, "the founders serve the second log again after a restart"
    message = founders[0].read_log_tail()
    stop_replicas(founders)
    for replica in founders:
        shutil.rmtree(replica.data_directory)
    start_replicas(replicas)
    require(wait_until(lambda: "are a majority" in founders[0].get_status()["waiting_for"], 30), "replica 1 does not wait for an operator")
    devnet.accept_loss(founders[0])
    devnet.wait_for_health()
    has_yank = any(b"before-the-loss" in leaf for leaf in founders[0].read_leaves())
    return has_yank, f"the resumed log serves the earlier yank: {has_yank}; replica 1 had logged: {message}"


run_case(check_promise)
