#!/usr/bin/env python3
# Promise: B2, L1, O6.
# Trigger: a log grows from three replicas to five. Founders 2 and 3 lose their disks, and recover alone with `--accept-data-loss`.
#   Replicas 1, 4 and 5 recover before those two have elected a leader, and are then cut off from them.
# Expected: at most one side acknowledges a yank, and the founders serve it after the partition.
#   Founder 1 holds amendments that the epoch gives up, so it exits, and is started with an empty directory.
# Got: both sides acknowledge a yank in the same epoch. A run misses the trigger if an election precedes a partition.
# CONTROL=1 omits the last partition.
import shutil
import time

import log_replicas as log
from log_recovery import ALLOWS_RESET, acknowledges_append, enable_partitions, is_forked, reset_if_forked, serves_version, set_partitions


def wait_for_recovery(replicas):
    deadline = time.monotonic() + 20
    while any(each.get_status().get("role", "recovering") == "recovering" for each in replicas):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.005)
    return True


def check_promise(devnet):
    enable_partitions()
    replicas, publisher = log.start_grown_log(devnet, 5), log.Publisher(devnet)
    resumed, abandoned = replicas[1:3], [replicas[0], *replicas[3:]]
    log.stop_replicas(replicas)
    for replica in resumed:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(resumed)
    devnet.accept_loss(resumed[0], 1)
    log.require(wait_for_recovery(resumed), "founders 2 and 3 did not recover")
    set_partitions((resumed[:1], resumed[1:]))
    for replica in abandoned:
        replica.start_process()
        time.sleep(0.7)
    wait_for_recovery(abandoned[:2])
    set_partitions((resumed[:1], resumed[1:]), (resumed, abandoned[:2]))
    wait_for_recovery(abandoned)
    set_partitions(([] if log.IS_CONTROL else resumed, abandoned))
    sides = {"resumed-side": resumed, "abandoned-side": abandoned}
    versions = [version for version, side in sides.items() if acknowledges_append(side, publisher, version, 8)]
    set_partitions()
    if not log.wait_until(lambda: all(serves_version(each, version) for each in resumed for version in versions), 30):
        return False, f"founders 2 and 3 do not serve the acknowledged yanks {versions}"
    if not acknowledges_append(resumed, publisher, "unaided", 30):
        return False, "the log accepts no append before founder 1 is reset"
    if ALLOWS_RESET:
        if not log.wait_until(lambda: is_forked(replicas[0]), 10):
            return False, "founder 1 keeps running with the amendments that the epoch gives up"
        reset_if_forked(replicas[0])
    has_all = log.wait_until(lambda: all(serves_version(each, version) for each in replicas[:3] for version in versions), 30)
    is_live = acknowledges_append(replicas, publisher, "last", 30)
    return bool(has_all) and is_live, f"acknowledged yanks: {versions}; every founder serves them: {bool(has_all)}; the log accepts appends: {is_live}"


log.run_case(check_promise)
