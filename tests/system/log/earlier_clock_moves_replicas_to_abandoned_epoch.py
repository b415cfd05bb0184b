#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise: L1, B2, O18.
# Trigger: replicas 1 to 3 of five accept a loss. Replicas 3 to 5, with empty disks, accept another without the mirror and the curator's
#   counter, on a clock that is an hour behind. They acknowledge a yank. Replicas 1 and 2 return.
# Expected: replicas 4 and 5, which signed only the second epoch, do not enter the first.
# CONTROL=1 keeps the clock. The script needs faketime.
import log_replicas as log
from log_recovery import accept_loss_with_earlier_clock, wipe_replicas


def check_promise(devnet):
    replicas, publisher = log.start_log(devnet), log.Publisher(devnet)
    wipe_replicas(replicas, replicas[:3])
    devnet.accept_loss(replicas[0], 4, 5)
    log.append_advisory(replicas[:3], publisher, "first-loss")
    first_epoch = replicas[0].get_status()["epoch"]
    wipe_replicas(replicas, replicas[2:])
    accept_loss_with_earlier_clock(devnet, replicas[2], 1, 2)
    log.append_advisory(replicas[2:], publisher, "second-loss")
    log.start_replicas(replicas[:2])
    has_moved = bool(log.wait_until(lambda: any(replica.get_status().get("epoch") == first_epoch for replica in replicas[3:]), 30))
    return not has_moved, f"replica 4 or 5 has entered the abandoned epoch {first_epoch}: {has_moved}"


log.run_case(check_promise)
