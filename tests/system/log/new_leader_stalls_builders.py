#!/usr/bin/env python3
# Promise: O8 (clients follow a replacement by themselves), L15 (a follower forwards an append if the client cannot
#   reach the leader).
# Trigger: plain use. A follower is replaced, and within the builders' charter refresh interval (5 to 10 minutes) the
#   new replica wins an election.
# Expected: with all five replicas healthy, a trivial package is built in about a second, as before.
# Got: no record is logged for 30 s. The followers name a leader id that the builders' charter lacks, and a builder
#   neither refreshes its charter nor asks for forwarding until its append has timed out.
# CONTROL=1 stops at a leader that is a founding replica.
import signal
import time

from log_devnet import IS_CONTROL, require, run_case


def check_promise(devnet):
    devnet.start_network()
    leader = devnet.find_leader()
    old = next(replica for replica in reversed(devnet.replicas) if replica is not leader)
    new, keys = devnet.create_replica()
    new.start_process()
    devnet.submit_replacement(old, new, keys)
    devnet.wait_for_voters()
    old.stop_process()
    for _ in range(40):
        devnet.wait_for_health()
        leader.stop_process(signal.SIGTERM)
        previous, leader = leader, devnet.find_leader()
        previous.start_process()
        if (leader is new) != IS_CONTROL:
            break
    devnet.wait_for_health()
    require((devnet.find_leader() is new) != IS_CONTROL, "40 elections did not give the required leader")
    start_time = time.monotonic()
    publish = devnet.publish_package("tool", "--wait", "--timeout", 90, check=False)
    duration = time.monotonic() - start_time
    return publish.returncode == 0 and duration < 20, f"under leader {leader.replica_id}, publish --wait exits {publish.returncode} after {duration:.1f} s"


run_case(check_promise)
