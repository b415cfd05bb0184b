#!/usr/bin/env python3
# Tier: timed
# Promise: L11 ("A one-way partition cannot prevent an election"), O8.
# Trigger: of three replicas, a follower cannot connect to the machine that replaces the other follower, which can connect to it.
#   It is cut off during that replacement, and returns when the leader crashes.
# Expected: it elects the new replica, and the log acknowledges appends.
# Got: it refuses every vote request, because its comparison must dial the candidate. The log stays down.
# CONTROL=1 cuts the follower off only after the replacement. The one-way partition is the same.
# CI: required
import subprocess
import time

import log_replicas as log
from log_recovery import acknowledges_append, wait_for_learner


def reject_packets(table, rule):
    subprocess.run(["nft", f"table inet {table} {{ chain output {{ type filter hook output priority 0; {rule} reject with tcp reset; }}; }}"], check=True)


def pin_leadership(leader, new, publisher):
    """Appends an entry, and returns once `new` follows `leader` and cannot request its vote."""
    # If `new` leads and has an unreplicated entry, it refuses its vote until the link returns.
    for attempt_index in range(6):
        log.append_advisory([leader, new], publisher, f"before-the-crash-{attempt_index}")
        reject_packets("votes", f"tcp dport {leader.url.rsplit(':', 1)[1]}")
        if log.wait_until(lambda: new.get_status().get("leader_id") == leader.replica_id, 20):
            return
        subprocess.run(["nft", "delete table inet votes"], check=True)
    log.require(False, f"the new replica does not follow replica {leader.replica_id}: {new.get_status()}")


def check_promise(devnet):
    replicas, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    leader = devnet.find_leader()
    follower, old = (each for each in replicas if each is not leader)
    follower.stop_process()
    follower.start_process(("setpriv", "--regid=20000", "--clear-groups"))
    devnet.wait_for_health()
    new, keys = devnet.create_replica()
    reject_packets("one_way", f"meta skgid 20000 tcp dport {new.url.rsplit(':', 1)[1]}")
    inbound_rule = f"tcp dport {follower.url.rsplit(':', 1)[1]}"

    devnet.submit_replacement(old, new, keys)
    wait_for_learner(leader, follower, new, publisher)
    if not log.IS_CONTROL:
        reject_packets("partition", inbound_rule)
    new.start_process()
    expected_ids = sorted(each.replica_id for each in devnet.replicas)
    log.require(log.wait_until(lambda: new.get_status().get("voter_ids") == expected_ids and new.is_healthy(), 60), "the replacement did not finish")
    time.sleep(2)
    old.stop_process()
    reject_packets("partition", inbound_rule)
    pin_leadership(leader, new, publisher)

    leader.stop_process()
    status = log.require(log.wait_until(new.get_status, 30), "the new replica reports no status")
    log.require(status["role"] != "leader", "the new replica leads without an election")
    subprocess.run(["nft", "delete table inet partition"], check=True)
    is_up = acknowledges_append([new, follower], publisher, "after-the-crash", 45)
    print(follower.read_log_tail(3))
    return is_up, f"the log acknowledges an append within 45 s of the crash: {is_up}; the new replica waits for: {new.get_status().get('waiting_for')}"


log.run_case(check_promise)
