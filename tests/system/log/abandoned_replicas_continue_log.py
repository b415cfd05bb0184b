#!/usr/bin/env python3
# Promise: O7, L5.
# Trigger: two of three founders are replaced by replicas 4 and 5. Those are paused, the founders start with empty disks, and the
#   operator runs `declare-lost --accept-data-loss`. Then replicas 4 and 5 continue, and later they restart.
# Expected: 5 s after they can reach the founders, they acknowledge nothing. The founders keep their log.
# Got: they are a majority of their own, and continue the abandoned log.
# CONTROL=1 kills replica 5, which leaves them no majority.
import os
import shutil
import signal
import time

import log_devnet
from log_devnet import IS_CONTROL, Publisher, run_case, wait_until
from log_replicas import append_advisory, start_grown_log, start_replicas, stop_replicas


def check_promise(devnet):
    replicas, publisher = list(start_grown_log(devnet, 3)), Publisher(devnet)
    for founder in replicas[1:]:
        new, keys = devnet.create_replica()
        new.start_process()
        devnet.submit_replacement(founder, new, keys)
        devnet.wait_for_voters()
        devnet.wait_for_health()
        replicas.append(new)
    founders, added = replicas[:3], replicas[3:]
    for replica in added:
        os.kill(replica.pid, signal.SIGSTOP)
    stop_replicas(founders)
    for replica in founders:
        shutil.rmtree(replica.data_directory)
    start_replicas(founders)
    devnet.accept_loss(founders[0])
    append_advisory(founders, publisher, "after-the-loss")
    if IS_CONTROL:
        added.pop().stop_process()
    for replica in added:
        os.kill(replica.pid, signal.SIGCONT)
    time.sleep(5)
    submission = publisher.sign_advisory("stable", "package", "abandoned", True)
    if wait_until(lambda: any(log_devnet.append_submissions(each, [submission], 3)[1] for each in added), 8):
        return False, "the added replicas acknowledged a yank that the founders never get"
    stop_replicas(replicas)
    for replica in added:
        replica.start_process()
    start_replicas(founders)
    devnet.wait_for_health(founders)
    has_yank = any(b"after-the-loss" in leaf for leaf in founders[0].read_leaves())
    return has_yank, f"the founders serve their yank: {has_yank}; replica 4: {added[0].read_log_tail()}"


run_case(check_promise)
