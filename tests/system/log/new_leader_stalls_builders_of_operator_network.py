#!/usr/bin/env python3
"""Promises: O8, L15.
Trigger: a replica that `replica replace` added becomes the leader within five minutes.
Expected: a trivial release takes about a second, as under any other leader.
Got: the builders get 421 with an id that they do not know, and retry for 30 s before they refresh the charter.
CONTROL=1 moves the leadership to a founding replica instead.
"""

import time

from operator_network import IS_CONTROL, Network, create_package, exit_with, is_healthy, wait_until

network = Network(mirror_count=1)
network.publish([create_package("tool")])
network.replace_replica(2 if network.fetch_replica_status("log-1")["leader_id"] == 3 else 3, 4)
replicas = network.list_nodes("log")


def fetch_leader_id(names):
    leader_ids = {network.fetch_replica_status(name).get("leader_id") for name in names}
    return leader_ids.pop() if len(leader_ids) == 1 and is_healthy(network, *names) else None


def force_election():
    """Stops the leader until another is elected, and returns the id of that one."""
    # A process keeps its random election timeout until it restarts.
    network.stop_nodes("log-4")
    network.start_nodes("log-4")
    old_id = wait_until(lambda: fetch_leader_id(replicas))
    other_names = [name for name in replicas if name != f"log-{old_id}"]
    network.stop_nodes(f"log-{old_id}")
    assert wait_until(lambda: fetch_leader_id(other_names) not in (None, old_id))
    network.start_nodes(f"log-{old_id}")
    return wait_until(lambda: fetch_leader_id(replicas))


assert any((force_election() == 4) != IS_CONTROL for _ in range(20))
start_time = time.monotonic()
network.publish([create_package("tool", "2")], wait_seconds=90)
duration = time.monotonic() - start_time
exit_with(int(duration > 20), f"a release of one package took {duration:.1f} s under leader {fetch_leader_id(replicas)}")
