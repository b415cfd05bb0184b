#!/usr/bin/env python3
# CI: required
# Promise: L1, B2, O18.
# Trigger: all three replicas accept a loss. Replicas 2 and 3, with empty disks, accept another without replica 1, the mirror and the
#   curator's counter, on a clock that is an hour behind. They acknowledge a yank. Replica 1 returns.
# Expected: no replica serves a log without the yank. If replicas stop, the steps in their message restore the log with it.
# Got: the second epoch has the lower number, and the log continues in the first, without the yank.
# CONTROL=1 keeps the clock. The script needs faketime.
import shutil

import log_replicas as log
from log_recovery import accept_loss_with_earlier_clock, is_forked, serves_version, wipe_replicas


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    wipe_replicas(replicas, replicas)
    devnet.accept_loss(replicas[0])
    log.append_advisory(replicas, publisher, "first-loss")
    devnet.wait_for_health()
    first_epoch = replicas[0].get_status()["epoch"]
    wipe_replicas(replicas, replicas[1:])
    accept_loss_with_earlier_clock(devnet, replicas[1], 1)
    log.append_advisory(replicas[1:], publisher, "second-loss")
    second_epoch = replicas[1].get_status()["epoch"]
    log.start_replicas(replicas[:1])

    def have_stopped():
        return all(map(is_forked, replicas[1:]))

    log.wait_until(lambda: have_stopped() or len({replica.get_status().get("epoch") for replica in replicas}) == 1, 30)
    has_stopped = have_stopped()
    if has_stopped:
        log.stop_replicas(replicas)
        shutil.rmtree(replicas[0].data_directory)
        for replica in replicas[1:]:
            (replica.data_directory / "forked").unlink()
        log.start_replicas(replicas)
    has_yank = bool(log.wait_until(lambda: all(serves_version(replica, "second-loss") for replica in replicas), 30))
    return has_yank, (
        f"the losses got the epochs {first_epoch} and {second_epoch}; replicas 2 and 3 stopped for an operator: {has_stopped}; all replicas serve the yank: {has_yank}; "
        f"their epochs are {[replica.get_status().get('epoch') for replica in replicas]}")


log.run_case(check_promise)
