#!/usr/bin/env python3
# CI: required
"""Promises: O7, A4, and docs/networks.md ("If the log has lost an amendment ..., delete each file named `amendments`").
Trigger: a curator installs a package after an amendment. The log loses that amendment through `--accept-data-loss`, and
every file named `amendments` is deleted.
Expected: the curator's commands reach the resumed log, as with 4ae497b.
Got: `network show` exits 4 with "no log replica answered in time", and advises `declare-lost` for a healthy log.
CONTROL=1 omits the install.
"""

import shutil
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_backup, create_package, exit_with, restore_backup, summarize_result, wait_for_health, wait_until

network = Network(mirror_count=1, operator_count=3)
create_backup(network, "log-1")
key = network.generate_key("side.key")
network.amend_charter(lambda charter: charter["channels"].update(side=[key]))
network.publish([create_package("tool")])
network.init_client("admin")
if not IS_CONTROL:
    network.run("install", "tool")
replicas = network.list_nodes("log")
network.stop_nodes(*network.processes)
restore_backup("log-1")
for name in replicas[1:]:
    shutil.rmtree(f"network/{name}/data")
network.start_nodes(*replicas, wait=False)
assert wait_until(lambda: all(b"an operator" in network.fetch_health(name)[1] for name in replicas))
network.run("replica", "declare-lost", "--accept-data-loss", "--without-mirror", network.get_url("mirror-1"), "--data-directory", "network/log-1/data")
assert wait_for_health(network, replicas), "the log did not resume"
for path in list(Path().rglob("amendments")):
    path.unlink()
result = network.run("network", "show", check=False)
exit_with(int(result.returncode != 0), f"network show: {summarize_result(result)}")
