#!/usr/bin/env python3
# Promise: O7, docs/recovery.md#what-to-do (an acceptance covers "the disks that were lost or absent then", until a restart).
# Trigger: founder 2 is replaced by replica 4. Replicas 1 and 4 lose their disks while founder 3 is down. The operator accepts the
#   loss on founder 1, and founder 3 returns with its disk.
# Expected: the log resumes after one successful acceptance, because no further disk was lost, and replicas 1 and 4 did not restart.
# Got: the log stays down until `--accept-data-loss` is repeated.
# CONTROL=1 starts founder 3 before the command.
import shutil
import time

import log_replicas as log
from log_recovery import acknowledges_append, replace_replica


def check_promise(devnet):
    founder, retired, survivor = log.start_grown_log(devnet, 3)
    publisher, added = log.Publisher(devnet), replace_replica(devnet, retired)
    log.stop_replicas(devnet.nodes)
    for replica in (founder, added):
        shutil.rmtree(replica.data_directory)
    added.start_process()
    log.start_replicas([founder, survivor] if log.IS_CONTROL else [founder])
    time.sleep(6)

    def accept_loss(*lost_ids, replica=founder):
        return devnet.accept_loss(replica, *lost_ids, check=False)

    result = accept_loss() if log.IS_CONTROL else accept_loss(2, 3)
    log.require(not result.returncode or "of which only {1} answered" in result.stderr, result.stderr)
    time.sleep(5)
    if not log.IS_CONTROL:
        survivor.start_process()
    if result.returncode:
        log.require(log.wait_until(lambda: "are a majority" in (founder.get_status().get("waiting_for") or ""), 30), "founder 1 does not wait for an operator")
        accept_loss()
    if acknowledges_append(devnet.replicas, publisher, "after-the-loss", 30):
        return True, "the log resumed after one command"
    reason = survivor.get_status().get("waiting_for")
    accept_loss(replica=survivor)
    has_resumed = acknowledges_append(devnet.replicas, publisher, "after-the-loss", 30)
    return False, f"the log is down 30 s after founder 3 returned; it resumes after a second command: {has_resumed}; it waited for {reason}"


log.run_case(check_promise)
