#!/usr/bin/env python3
# Promise: O7 (declare-lost "is safe if the replica returns"), L1 and B2 for the entries acknowledged after the recovery, B3.
# Trigger: while replicas 4 and 5 are down, replicas 1 to 3 hold two elections. Then 1 and 2 lose their disks and 3 is
#   down, so the operator runs `declare-lost 3 --accept-data-loss`. The log resumes on four replicas and accepts a new
#   package. Later the four stop gracefully, and all five start, each with an intact disk.
# Expected: everything that was acknowledged after the recovery stays.
# Got: the abandoned log of replica 3 ends with a higher term, so the four truncate their committed entries and copy
#   it, without a warning. The accepted action becomes `unscheduled`.
# CONTROL=1 leaves out the two elections.
import os
import shutil
import signal
import time

from log_devnet import IS_CONTROL, require, run_case, wait_until


def force_election(devnet):
    leader = devnet.find_leader()
    term = leader.get_status()["term"]
    followers = [replica for replica in devnet.replicas[:3] if replica is not leader]
    for _ in range(20):
        os.kill(leader.pid, signal.SIGSTOP)
        time.sleep(2.5)
        os.kill(leader.pid, signal.SIGCONT)
        if wait_until(lambda: followers[0].get_status().get("term", 0) > term, 3):
            return devnet.wait_for_health(devnet.replicas[:3])
    require(False, f"the term stayed at {term}")


def check_promise(devnet):
    devnet.start_network()
    replicas = devnet.replicas
    absent, others = replicas[2], replicas[:2] + replicas[3:]
    time.sleep(2)
    for replica in replicas[3:]:
        replica.stop_process()
    for _ in range(0 if IS_CONTROL else 2):
        force_election(devnet)
    print("term before the outage:", absent.get_status()["term"])
    for replica in replicas[:3]:
        replica.stop_process()
    for replica in replicas[:2]:
        shutil.rmtree(replica.data_directory)
    for replica in others:
        replica.start_process()
    require(wait_until(lambda: all(replica.get_status() for replica in others), 30), "the replicas do not listen")
    devnet.accept_loss(replicas[0], 3)
    devnet.wait_for_health(others)
    devnet.publish_package("after", "--wait", "--timeout", 60)
    time.sleep(1)
    leader = devnet.find_leader()
    expected_leaves, action_id = leader.read_leaves(), leader.list_bound_actions()[-1]
    require(all(replica.get_verdict(action_id) == "accepted" for replica in others), "the new action is not accepted")
    print("after the recovery: term", leader.get_status()["term"], "and log size", len(expected_leaves))

    for replica in others:
        replica.stop_process(signal.SIGTERM)
    absent.start_process()
    require(wait_until(lambda: absent.get_status() or not absent.is_running(), 30), "replica 3 does not listen")
    for replica in others:
        replica.start_process()
    wait_until(lambda: all(replica.get_verdict(action_id) for replica in others), 45)
    verdicts = [replica.get_verdict(action_id) for replica in others]
    sizes = [replica.get_status().get("checkpoint_size") for replica in others]
    return set(verdicts) == {"accepted"}, (
        f"after replica 3 returned, the verdicts on an accepted action are {verdicts}, and the checkpoint sizes {sizes} "
        f"(acknowledged: {len(expected_leaves)})"
    )


run_case(check_promise)
