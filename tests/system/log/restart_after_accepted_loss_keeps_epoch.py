#!/usr/bin/env python3
# CI: required
# Promise: O7, L1; docs/recovery.md: after `--accept-data-loss` "the log resumes in a new epoch", and "a replica that returns
#   with the abandoned history therefore cannot outrank it".
# Trigger: replicas 1 to 3 are restored from backups, and 4 and 5 are unavailable. The operator runs
#   `declare-lost 5 --accept-data-loss` on 1, which fails without replica 4, and then names both. Replica 2 restarts at once.
#   Later all five restart with intact disks.
# Expected: the log resumes in a new epoch.
# Got: the restart voids the acceptance, but the saved declaration resumes the log in the old epoch. The abandoned log of
#   4 and 5 then replaces a yank that was acknowledged after the acceptance.
# CONTROL=1 omits the restart of replica 2.
import shutil
import time

from log_devnet import IS_CONTROL, Publisher, run_case
from log_replicas import append_advisory, start_log, start_replicas, stop_replicas


def check_promise(devnet):
    replicas = start_log(devnet)
    publisher, restored = Publisher(devnet), replicas[:3]
    stop_replicas(replicas)
    for replica in restored:
        shutil.copytree(replica.data_directory, replica.directory / "backup")
    for index in range(3):
        start_replicas(replicas)
        devnet.wait_for_health()
        append_advisory(replicas, publisher, f"abandoned-{index}")
        time.sleep(0.5)
        stop_replicas(replicas)
    for replica in restored:
        shutil.rmtree(replica.data_directory)
        (replica.directory / "backup").rename(replica.data_directory)
    start_replicas(restored)
    if devnet.accept_loss(restored[0], 5, check=False).returncode == 0:
        return False, "the loss was accepted although replica 4 neither answered nor was named"
    devnet.accept_loss(restored[0], 4, 5)
    if not IS_CONTROL:
        stop_replicas([restored[1]])
        start_replicas([restored[1]])
    devnet.wait_for_health(restored)
    index = append_advisory(restored, publisher, "after-the-loss")
    epoch = restored[0].get_status()["epoch"]
    stop_replicas(restored)
    start_replicas(replicas[3:])
    start_replicas(restored)
    devnet.wait_for_health()
    holder_ids = [each.replica_id for each in replicas if any(b"after-the-loss" in leaf for leaf in each.read_leaves())]
    archive_count = sum(len(list(each.data_directory.glob("raft/abandoned-*"))) for each in replicas)
    return len(holder_ids) == 5, (
        f"the log resumed in epoch {epoch}; replicas {holder_ids} serve the yank acknowledged as leaf {index}; {archive_count} archives"
    )


run_case(check_promise)
