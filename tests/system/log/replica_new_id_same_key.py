#!/usr/bin/env python3
"""Promises: O6, O8.
Trigger: the machine of replica 3 is lost, and its operator has a backup of the key file. The operator follows "Replacing a
replica" with that key and a new URL. `replica replace` and the log accept the amendment, which gives the key the id 4.
Expected: the amendment is refused, or the replica recovers with its key file and an empty disk.
Got: the replica takes the id 3 from the trust file, so it is no voter and stays unhealthy until a manual restart.
After any later loss of its disk, its peers answer 403 and it never recovers.
CONTROL=1 uses a new key.
"""
from operator_network import *

network = Network()
network.publish([create_package("tool")])
network.stop_nodes("log-3", signal_number=signal.SIGKILL)
key_files = network.list_replica_key_files()
keys = network.create_node("log-4")
if not IS_CONTROL:
    shutil.copy("network/log-3/node.key", "network/log-4/node.key")
    keys = re.search(r"\w{64}:\w{64}:\w{64}", network.run("key", "show", "--replica", "network/log-4/node.key").stdout)[0]
result = network.run("replica", "replace", 3, "--url", network.get_url("log-4"), "--keys", keys, "--output", "proposal.json", check=False)
if result.returncode == 0:
    result = network.submit_proposal(key_files, check=False)
if result.returncode:
    exit_with(0 if result.returncode in (2, 3) and not IS_CONTROL else 2, f"the amendment was not logged: {summarize_result(result)}")
network.start_nodes("log-4", wait=False)
wait_until(lambda: network.fetch_replica_status("log-1").get("voter_ids") == [1, 2, 4], 30)
time.sleep(5)
is_healthy = wait_until(lambda: network.fetch_health("log-4")[0] == 200 and network.fetch_replica_status("log-4")["replica_id"] == 4, 30)
status = network.fetch_replica_status("log-4")
exit_with(0 if is_healthy else 1, f"the new replica has id {status.get('replica_id')}, voter_ids {status.get('voter_ids')}, health {network.fetch_health('log-4')}")
