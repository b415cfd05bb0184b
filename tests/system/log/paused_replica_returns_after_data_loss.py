#!/usr/bin/env python3
# CI: required
# Promise: O7 (declare-lost "is safe if the replica returns").
# Trigger: replicas 1 to 3 acknowledge a release. Then 3 is paused, 1 and 2 lose their disks, and the operator runs
#   `declare-lost 3 --accept-data-loss`. The log accepts another release, and replica 3 continues.
# Expected: replica 3 archives the abandoned entries and serves the same leaves as the others, which keep their indexes.
# CONTROL=1 restarts replica 3 with an empty disk instead.
import os
import shutil
import signal

from log_devnet import IS_CONTROL, require, run_case, wait_until


def check_promise(devnet):
    devnet.start_network()
    replicas = devnet.replicas
    absent, others = replicas[2], replicas[:2] + replicas[3:]
    for node in devnet.nodes[3:]:
        node.stop_process()
    devnet.publish_package("lost")
    require(wait_until(lambda: absent.read_leaves() == devnet.find_leader().read_leaves(), 30), "replica 3 lags")
    os.kill(absent.pid, signal.SIGSTOP)
    for replica in replicas[:2]:
        replica.stop_process()
        shutil.rmtree(replica.data_directory)
    for replica in others:
        replica.start_process()
    require(wait_until(lambda: all(replica.get_status() for replica in others), 30), "the replicas do not listen")
    devnet.run_hearth("replica", "declare-lost", 3, "--accept-data-loss", "--data-directory", replicas[0].data_directory)
    devnet.wait_for_health(others)
    devnet.publish_package("after")
    os.kill(absent.pid, signal.SIGCONT)
    if IS_CONTROL:
        absent.stop_process()
        shutil.rmtree(absent.data_directory)
        absent.start_process()
    has_archive = IS_CONTROL or bool(wait_until(lambda: list(absent.data_directory.glob("raft/abandoned-*/*.segment")), 30))
    has_recovered = bool(wait_until(lambda: absent.is_healthy() and absent.read_leaves() == others[0].read_leaves(), 20))
    has_rebuilt = any("rebuilding the index" in replica.read_log_tail(500) for replica in others)
    observation = f"replica 3 has an archive: {has_archive}; it serves the same leaves: {has_recovered}; another rebuilt its index: {has_rebuilt}"
    return has_archive and has_recovered and not has_rebuilt, observation


run_case(check_promise)
