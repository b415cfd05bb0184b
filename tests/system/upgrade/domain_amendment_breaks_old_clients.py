#!/usr/bin/env python3
"""Promise: O11.
Trigger: a network of f65d1ca is upgraded, and the publishers move `staging` to its own trust domain.
Expected: a client of f65d1ca still installs the old release of `stable`, which the amendment does not concern.
  The amendment is always submitted: if the command refuses with that cause, the script passes --clients-upgraded.
Got: every bundle holds the amendment, which that client cannot decode: "Unexpected variant tag: 4", exit 4, for good.
CONTROL=1 omits the amendment.
"""
from operator_network import *

old_binary = os.environ["HEARTH_F65D1CA"]
network = Network(binary=old_binary)
network.publish([create_package("first"), create_package("second")])
network.init_client("client")
network.binary = HEARTH
for roles in (["log"], ["mirror", "scheduler", "builder"]):
    names = network.list_nodes(*roles)
    network.stop_nodes(*names)
    network.start_nodes(*names)
network.run("install", "first", home="client", binary=old_binary)
if not IS_CONTROL:
    result = network.run("network", "propose-domain", "staging", "--output", "proposal.json", check=False)
    if result.returncode != 0:
        assert "can still install from channel stable" in result.stderr, result.stderr
        network.run("network", "propose-domain", "staging", "--clients-upgraded", "--output", "proposal.json")
    network.submit_proposal(["network/keys/publisher.key"])
time.sleep(3)
result = network.run("install", "second", home="client", binary=old_binary, check=False)
print(result.stderr)
exit_with(1 if result.returncode else 0, f"install of stable release 1 by the old client: {summarize_result(result)}")
