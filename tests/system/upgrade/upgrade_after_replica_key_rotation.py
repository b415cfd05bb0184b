#!/usr/bin/env python3
"""Promises: O10, O3, L10, B2.
Trigger: under f65d1ca, each replica's key is rotated with `replica replace`, at the same URL. Then step 1 of the upgrade:
"Stop all log replicas, and start them with the new binary."
Expected: the log returns with every entry.
Got: each replica discards its index, finds its key in neither the empty index nor the trust file, and asks its peers before
it opens its listener. All of them wait for ever, although every disk is intact.
CONTROL=1 keeps the key of replica 1.
"""
from operator_network import *

network = Network(binary=os.environ["HEARTH_F65D1CA"])
network.publish([create_package("tool")])
for replica_id in (3, 2) if IS_CONTROL else (3, 2, 1):
    network.replace_replica(replica_id, 7 - replica_id, keeps_url=True)
replicas = network.list_nodes("log")
# The old binary survives the same restart.
network.stop_nodes(*replicas)
network.start_nodes(*replicas)
fetch_checkpoint = lambda: fetch_url(network.get_url("log-1") + "/checkpoint")[1].splitlines()[:3]
expected = fetch_checkpoint()
assert expected[0] == b"example.org/hearth", expected
network.stop_nodes(*replicas)
network.binary = HEARTH
network.start_nodes(*replicas, wait=False)
if wait_until(lambda: fetch_checkpoint() == expected, 60):
    exit_with(0, "the upgraded log serves the same checkpoint")
print(network.read_log(replicas[0], 2))
exit_with(1, f"60 s after the upgrade the log serves no checkpoint; health: {[network.fetch_health(name) for name in replicas]}")
