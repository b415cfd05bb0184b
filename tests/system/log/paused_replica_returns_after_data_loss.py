#!/usr/bin/env python3
# CI: required
# Promise: O7 (declare-lost "is safe if the replica returns").
# Trigger: replicas 1 to 3 acknowledge a release. Then their leader is paused, the other two lose their disks, and the operator runs
#   `declare-lost ID --accept-data-loss`. The log accepts another release, and the former leader continues.
# Expected: it archives the abandoned entries and serves the same leaves as the others, which keep their indexes.
# CONTROL=1 restarts it with an empty disk instead.
import os
import shutil
import signal

from log_devnet import IS_CONTROL, require, run_case, wait_until


def check_promise(devnet):
    devnet.start_network()
    replicas = devnet.replicas
    for node in devnet.nodes[3:]:
        node.stop_process()
    devnet.publish_package("lost")
    absent = devnet.find_leader()
    others = [replica for replica in replicas if replica is not absent]
    absent.read_leaves()
    os.kill(absent.pid, signal.SIGSTOP)
    for replica in others[:2]:
        replica.stop_process()
        shutil.rmtree(replica.data_directory)
    for replica in others:
        replica.start_process()
    require(wait_until(lambda: all(replica.get_status() for replica in others), 30), "the replicas do not listen")
    devnet.accept_loss(others[0], absent.replica_id)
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
    observation = f"the paused replica has an archive: {has_archive}; it serves the same leaves: {has_recovered}; another rebuilt its index: {has_rebuilt}"
    return has_archive and has_recovered and not has_rebuilt, observation


run_case(check_promise)
