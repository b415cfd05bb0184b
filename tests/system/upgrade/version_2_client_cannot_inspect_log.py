#!/usr/bin/env python3
"""Promise: O11 (old clients keep working on old releases).
Trigger: a network of f65d1ca is upgraded, and its channel gets a release of format 3.
Expected: `status`, `disputes` and `audit` of a client of f65d1ca still succeed.
Got: they cannot decode the log's answers.
CONTROL=1 omits the upgrade.
"""

import os

from operator_network import HEARTH, IS_CONTROL, Network, create_package, exit_with, summarize_result

old_binary = os.environ["HEARTH_F65D1CA"]
network = Network(binary=old_binary)
network.publish([create_package("tool")])
network.init_client("client")
network.run("install", "tool", home="client")
if not IS_CONTROL:
    network.binary = HEARTH
    for roles in (["log"], ["mirror", "scheduler", "builder"]):
        names = network.list_nodes(*roles)
        network.stop_nodes(*names)
        network.start_nodes(*names)
network.publish([create_package("tool"), create_package("other")])
results = {name: network.run(name, home="client", binary=old_binary, check=False) for name in ("status", "disputes", "audit")}
failures = {name: summarize_result(result) for name, result in results.items() if result.returncode}
exit_with(int(bool(failures)), f"failed commands of the old client: {failures}")
