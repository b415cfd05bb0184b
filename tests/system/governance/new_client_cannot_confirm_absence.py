#!/usr/bin/env python3
# CI: required
"""Promises: O8 ("clients follow by themselves"), V11.
Trigger: two of three replicas are replaced. A new client, with only the trust file, installs a package that does not exist.
Expected: the same confirmed refusal as before the replacements, because the log and every mirror are up.
Got: "the answer is not known ... retry", exit 4, on every retry. The client asks only the replicas of the trust file.
CONTROL=1 replaces one replica.
"""
from operator_network import *

network = Network()
network.publish([create_package("tool")])
network.init_client("early")
expected = network.run("install", "absent", home="early", check=False).returncode
assert expected in (2, 3), expected
for replica_id in (3,) if IS_CONTROL else (3, 2):
    network.replace_replica(replica_id, 7 - replica_id)
network.init_client("late")
install_package = lambda: network.run("install", "absent", home="late", check=False)
is_confirmed = wait_until(lambda: install_package().returncode == expected, 15, 2)
exit_with(0 if is_confirmed else 1, f"expected exit {expected}; install: {summarize_result(install_package())}")
