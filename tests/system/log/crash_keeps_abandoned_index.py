#!/usr/bin/env python3
# Promise: O7, L5. No bug was found.
# Trigger: a replica returns with an index of entries that an accepted loss abandoned, and is killed 0 to 120 ms after it starts to listen.
# Expected: after its next start it serves the leaves of the resumed log.
# CONTROL=1 omits the kill.
import shutil
import time

import log_replicas as log
from log_recovery import back_up_replica, restore_backup


def check_promise(devnet):
    (*resumed, returning), publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    log.append_advisory(devnet.replicas, publisher, "abandoned")
    returning.read_leaves()
    back_up_replica(devnet, returning)
    log.stop_replicas(devnet.replicas)
    for replica in resumed:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(resumed)
    devnet.accept_loss(resumed[0], 3)
    for index in range(5):
        log.append_advisory(resumed, publisher, f"resumed-{index}")
    for delay_ms in range(0, 121, 3):
        returning.stop_process()
        restore_backup(returning)
        returning.start_process()
        while not returning.get_status():
            log.require(returning.is_running(), returning.read_log_tail())
        if not log.IS_CONTROL:
            time.sleep(delay_ms / 1000)
            returning.stop_process()
            print(delay_ms, returning.read_log_tail())
            returning.start_process()
        if not log.wait_until(returning.is_healthy, 30) or returning.read_leaves() != resumed[0].read_leaves():
            return False, f"after a kill at {delay_ms} ms the replica does not serve the resumed log: {returning.read_log_tail()}"
    return True, "the replica served the resumed log after each kill"


log.run_case(check_promise)
