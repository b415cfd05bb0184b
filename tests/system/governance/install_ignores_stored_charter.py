#!/usr/bin/env python3
# CI: required
"""Promises: V12, and docs/networks.md ("commands start from the newest charter that they have stored, and never accept
an older one").
Trigger: replicas 2 and 3 of three are replaced. A client runs `status` and `audit --log`, and so verifies and stores both
amendments. The retired machines then start from backups, continue their own log, and feed a mirror that the client uses.
Expected: `install` refuses a checkpoint that only retired keys have signed.
Got: it installs a package of a release that the real log never held.
CONTROL=1 lets the client learn the amendments through `install`.
"""

import shutil
import time
from pathlib import Path

from operator_network import (
    IS_CONTROL,
    Network,
    copy_data_directory,
    create_backup,
    create_package,
    exit_with,
    restore_backup,
    summarize_result,
    wait_for_health,
    wait_until,
)

network = Network(mirror_count=1, operator_count=3)
network.publish([create_package("tool")])
network.init_client("client")
network.run("install", "tool", home="client")
retired, others = ["log-2", "log-3"], network.list_nodes("mirror", "scheduler", "builder")
for name in retired + others:
    create_backup(network, name)
network.replace_replica(2, 4)
network.replace_replica(3, 5)
time.sleep(3)
network.run("status", home="client")
network.run("audit", "--log", home="client")
assert "sequence = 2" in network.run("network", "show", home="client").stdout
assert list(Path("homes/client").rglob("amendments")), "the client stored no amendments"
if IS_CONTROL:
    network.run("install", "tool", home="client")

current = network.list_nodes("log")
network.stop_nodes(*current, *others)
for name in others:
    copy_data_directory(name, f"current-{name}")
for name in retired + others:
    restore_backup(name)
network.start_nodes(*retired, wait=False)
assert wait_until(lambda: all(map(network.fetch_replica_status, retired)), 60), "the retired replicas do not listen"
time.sleep(2)
network.run("replica", "declare-lost", 1, "--data-directory", "network/log-2/data")
assert wait_for_health(network, retired), "the retired replicas did not resume"
network.start_nodes(*others)
network.publish([create_package("tool"), create_package("forged")], home="other")
install = network.run("install", "forged", home="client", check=False)

network.stop_nodes(*retired, *others)
for name in others:
    shutil.rmtree(f"network/{name}/data")
    shutil.move(f"current-{name}", f"network/{name}/data")
network.start_nodes(*current)
network.start_nodes(*others)
upgrade = network.run("upgrade", home="client", check=False)
exit_with(
    int(install.returncode == 0),
    f"install from the retired replicas' log: {summarize_result(install)}; upgrade from the real log: {summarize_result(upgrade)}",
)
