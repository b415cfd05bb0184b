#!/usr/bin/env python3
# CI: required
# Promise: O7.
# Trigger: replicas 1 and 2 accept a loss without replica 3. Then replicas 2 and 3, with empty disks and clocks that are an hour
#   behind, accept a loss without replica 1, and acknowledge a yank. Then all three restart.
# Expected: the log holds that yank.
# Got: the first acceptance's log replaces it.
# CONTROL=1 sets those clocks an hour ahead. The script needs faketime.
import glob
import shutil

import log_replicas as log


def check_promise(devnet):
    library = log.require(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed")[0]
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    for present, absent_id, offset, version in ((replicas[:2], 3, "+0", "first-loss"), (replicas[1:], 1, "+1h" if log.IS_CONTROL else "-1h", "second-loss")):
        log.stop_replicas(replicas)
        for replica in present:
            shutil.rmtree(replica.data_directory)
            replica.start_process(["env", f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1", "NO_FAKE_STAT=1"])
        log.require(log.wait_until(lambda: all(each.get_status() for each in present), 30), "a replica does not listen")
        devnet.accept_loss(present[0], absent_id)
        log.append_advisory(present, publisher, version)
    log.stop_replicas(replicas)
    log.start_replicas(replicas)
    devnet.wait_for_health()
    has_yank = any(b"second-loss" in leaf for leaf in devnet.find_leader().read_leaves())
    return has_yank, f"the log holds the yank that followed the second acceptance: {has_yank}"


log.run_case(check_promise)
