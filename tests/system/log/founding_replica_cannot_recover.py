#!/usr/bin/env python3
"""Promises: O6, O3.
Trigger: the keys of two of three replicas are rotated with `replica replace`, at the same URLs. Later replica 1, which still
has its founding key, loses its disk and is started with its key file. The log is up, and every URL of the trust file is in use.
Expected: it copies what it lacks from its peers.
Got: it addresses its peers by the ids and keys of the trust file, gets 403 from both, and waits for ever.
CONTROL=1 rotates only one key.
"""
from operator_network import *

network = Network()
network.publish([create_package("tool")])
for replica_id in (3,) if IS_CONTROL else (3, 2):
    network.replace_replica(replica_id, 7 - replica_id, keeps_url=True)
network.stop_nodes("log-1", signal_number=signal.SIGKILL)
shutil.rmtree("network/log-1/data")
network.start_nodes("log-1", wait=False)
has_recovered = wait_until(lambda: network.fetch_health("log-1")[0] == 200, 45)
exit_with(0 if has_recovered else 1, f"health of replica 1: {str(network.fetch_health('log-1'))[:300]}")
