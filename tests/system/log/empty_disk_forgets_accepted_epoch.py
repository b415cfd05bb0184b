#!/usr/bin/env python3
# CI: required
# Promise: O7, L1.
# Trigger: replica 1 loses its disk, 2 to 4 are restored from backups, and 5 is unavailable. An acceptance with only replica 1 up
#   must be refused. With 1 to 3 up, the operator runs
#   `declare-lost 4 5 --accept-data-loss`. Replicas 2 and 3 are restored again, so only replica 1 has saved it. Then 1 to 4 restart.
# Expected: the log does not resume in the old epoch. Three disks lack the new one, so it needs another acceptance.
# Got: the saved declaration resumes it in the old epoch, which the abandoned log of replica 5 can outrank.
# CONTROL=1 restores replica 1 too.
import json
import shutil
import time

from log_devnet import IS_CONTROL, Publisher, require, run_case, wait_until
from log_replicas import append_advisory, start_log, start_replicas, stop_replicas


def accept_loss(devnet, replica, *lost_ids):
    """Returns the number of the new epoch."""
    return json.loads(devnet.accept_loss(replica, *lost_ids, "--json").stdout)["epoch"]


def check_promise(devnet):
    replicas, publisher = start_log(devnet), Publisher(devnet)
    stop_replicas(replicas)
    # No replica can distinguish the other disks from restored ones.
    if not IS_CONTROL:
        shutil.rmtree(replicas[0].data_directory)
    start_replicas(replicas[:1])
    result = devnet.accept_loss(replicas[0], 5, check=False)
    if result.returncode in (0, 124) or (replicas[0].data_directory / "raft/absences").exists():
        return False, f"the acceptance with one replica exited with {result.returncode}, or saved a declaration: {result.stderr}"
    stop_replicas(replicas[:1])
    for replica in replicas[1:3]:
        shutil.copytree(replica.data_directory, replica.directory / "backup")
    start_replicas(replicas[:3])
    first_epoch = accept_loss(devnet, replicas[0], 4, 5)
    time.sleep(0.5)
    stop_replicas(replicas[:3])
    for replica in replicas[1:3]:
        shutil.rmtree(replica.data_directory)
        (replica.directory / "backup").rename(replica.data_directory)
    start_replicas(replicas[:4])
    if wait_until(lambda: any(replica.is_healthy() for replica in replicas[:4]), 10):
        return False, f"the log resumed unaided: {[replica.get_status() for replica in replicas[:4]]}"
    require(wait_until(lambda: all(replica.get_status().get("epoch") == first_epoch for replica in replicas[:4]), 30), "a replica lacks the certificate")
    second_epoch = accept_loss(devnet, replicas[0], 5)
    append_advisory(replicas[:4], publisher, "after-the-loss")
    epoch = max(replica.get_status().get("epoch", 0) for replica in replicas[:4])
    return epoch == second_epoch > first_epoch > 0, f"the log resumed in epoch {epoch}"


run_case(check_promise)
