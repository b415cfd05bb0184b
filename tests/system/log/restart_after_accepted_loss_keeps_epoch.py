#!/usr/bin/env python3
# CI: required
# Promise: O7, L1; docs/recovery.md: after `--accept-data-loss` "the log resumes in a new epoch", and "a replica that returns
#   with the abandoned history therefore cannot outrank it".
# Trigger: replicas 1 to 3 are restored from backups, and 4 and 5 are unavailable. The operator runs
#   `declare-lost 5 --accept-data-loss` on 1. Replica 2 restarts, and then 4 is declared lost. Later all five restart with intact disks.
# Expected: the log resumes in a new epoch, or waits for another acceptance.
# Got: the restart voids the acceptance, but the saved declaration resumes the log in the old epoch. The abandoned log of
#   4 and 5 then replaces a yank that was acknowledged after the acceptance.
# CONTROL=1 omits the restart of replica 2.
import shutil
import time

from log_devnet import IS_CONTROL, Publisher, run_case, wait_until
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
    arguments = ("replica", "declare-lost", "--data-directory", restored[0].data_directory)
    start_replicas(restored)
    devnet.run_hearth(*arguments, 5, "--accept-data-loss")
    time.sleep(2)
    if not IS_CONTROL:
        stop_replicas([restored[1]])
        start_replicas([restored[1]])
    devnet.run_hearth(*arguments, 4)
    if not wait_until(lambda: all(replica.is_healthy() for replica in restored), 20):
        devnet.run_hearth(*arguments, "--accept-data-loss")
        devnet.wait_for_health(restored)
    index = append_advisory(restored, publisher, "after-the-loss")
    term = restored[0].get_status()["term"]
    stop_replicas(restored)
    start_replicas(replicas[3:])
    start_replicas(restored)
    devnet.wait_for_health()
    holder_ids = [each.replica_id for each in replicas if any(b"after-the-loss" in leaf for leaf in each.read_leaves())]
    archive_count = sum(len(list(each.data_directory.glob("raft/abandoned-*"))) for each in replicas)
    return len(holder_ids) == 5, (
        f"the log resumed in term {term}; replicas {holder_ids} serve the yank acknowledged as leaf {index}; {archive_count} archives"
    )


run_case(check_promise)
