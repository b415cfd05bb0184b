#!/usr/bin/env python3
# CI: required
# Promise: L1, B2, O18.
# Trigger: replicas 1 and 2 accept a loss without replica 3, and a mirror follows that epoch. Replicas 2 and 3, with empty disks, accept
#   a loss without replica 1, without the curator's counter and on a clock that is an hour behind. They acknowledge a yank. Replica 1 returns.
# Expected: the log continues with the yank.
# Got: the second epoch has the lower number, and the first replaces it.
# CONTROL=1 keeps the clock. The script needs faketime.
import log_replicas as log
from log_recovery import accept_loss_with_earlier_clock, serves_version, start_mirror, wait_for_mirror, wipe_replicas


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    wipe_replicas(replicas, replicas[:2])
    devnet.accept_loss(replicas[0], 3)
    wait_for_mirror(start_mirror(devnet), log.append_advisory(replicas[:2], publisher, "first-loss"))
    first_epoch = replicas[0].get_status()["epoch"]
    wipe_replicas(replicas, replicas[1:])
    accept_loss_with_earlier_clock(devnet, replicas[1], 1)
    log.append_advisory(replicas[1:], publisher, "second-loss")
    second_epoch = replicas[1].get_status()["epoch"]
    log.start_replicas(replicas[:1])
    has_yank = bool(log.wait_until(lambda: all(serves_version(replica, "second-loss") for replica in replicas), 30))
    return has_yank, f"the losses got the epochs {first_epoch} and {second_epoch}; all replicas serve the second one's yank: {has_yank}"


log.run_case(check_promise)
