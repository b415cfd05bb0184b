#!/usr/bin/env python3
# CI: required
# Promise: O6, L5.
# Trigger: all replicas are restored from copies that precede an acknowledged yank, while the mirror holds it. The copies are of
#   epoch 0, then of the current epoch, and then of an earlier epoch than the mirror's checkpoint.
# Expected: each time the replicas wait for an operator, and an accepted loss recovers the yank.
# Got: they acknowledge appends to a second log.
# CONTROL=1 keeps the replicas' disks, and expects them to resume.
import shutil

import log_replicas as log
from log_recovery import acknowledges_append, restore_backup, start_mirror, wait_for_mirror


def copy_disks(devnet):
    log.stop_replicas(devnet.replicas)
    for replica in devnet.replicas:
        shutil.rmtree(replica.directory / "backup", ignore_errors=True)
        shutil.copytree(replica.data_directory, replica.directory / "backup")
    log.start_replicas(devnet.replicas)


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    mirror = start_mirror(devnet)

    def is_waiting():
        return all("has a checkpoint" in (replica.get_status().get("waiting_for") or "") for replica in replicas)

    for version in ("first-epoch", "current-epoch", "earlier-epoch"):
        if version != "earlier-epoch":
            copy_disks(devnet)
        wait_for_mirror(mirror, log.append_advisory(replicas, publisher, version))
        log.stop_replicas(replicas)
        for replica in [] if log.IS_CONTROL else replicas:
            restore_backup(replica)
        log.start_replicas(replicas)
        if not log.IS_CONTROL:
            log.require(log.wait_until(lambda: is_waiting() or any(each.is_healthy() for each in replicas), 60), "the replicas neither wait nor serve")
            if acknowledges_append(replicas, publisher, "second-log", 1) or not log.wait_until(is_waiting, 10):
                return False, f"the replicas resumed without the yank of {version}"
            devnet.accept_loss(replicas[0])
        devnet.wait_for_health()
        if not any(version.encode() in leaf for leaf in devnet.find_leader().read_leaves()):
            return False, f"the log lacks the yank of {version}"
    return True, "no second log started, and the log has all three yanks"


log.run_case(check_promise)
