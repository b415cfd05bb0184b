#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises: S11 (a builder keeps an output until a mirror has it), S23 (an output that no mirror has taken is never deleted).

Trigger: a package is accepted while the only mirror is down. The builders then start once while their output files are
unreadable (EACCES, as after a move without `chown`), and again after the permissions are repaired. The recipe's output
depends on the date, so that a later rebuild gives other bytes.
Expected: the package installs once the mirror is back.
CONTROL=1 leaves the files readable.
"""

import time
from pathlib import Path
from subprocess import Popen

from operator_network import HEARTH, IS_CONTROL, Network, create_root_package, exit_with, summarize_result, wait_until

network = Network(mirror_count=1, operator_count=3)
builders = network.list_nodes("builder")
root_package = create_root_package("date", "sleep")
network.publish([root_package])
change_time = int(time.time()) + 20
script = f"if [ $(date +%s) -lt {change_time} ]; then result=early; else result=late; fi; sleep 4; echo $result >$out/file"
network.publish([root_package, {"name": "example", "version": "1", "command": {"root": "root", "profile": "isolated", "script": script}}], wait_seconds=0)


def list_statuses():
    return [network.run_json("builder", "status", "--config", f"network/{name}/config.toml") for name in builders]


def list_output_files():
    return [path for path in Path("network").glob("builder-*/data/outputs/**/*") if path.is_file()]


if not wait_until(lambda: all(status["active_run_count"] for status in list_statuses()), 10):
    raise RuntimeError(f"not every builder has a run: {list_statuses()}")
time.sleep(1.5)
network.stop_nodes("mirror-1")
if not wait_until(lambda: network.run_json("status", "example", "--channel", "stable")["package"]["status"] == "accepted"):
    raise RuntimeError("the package is not accepted")
network.stop_nodes(*builders)
paths = list_output_files()
for path in () if IS_CONTROL else paths:
    path.chmod(0)
for name in builders:
    with open(f"network/{name}.log", "ab") as log:
        command = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", HEARTH, "node", "builder", "--config", f"network/{name}/config.toml"]
        network.processes[name] = Popen(command, stdout=log, stderr=log)
time.sleep(max(5, change_time + 1 - time.time()))
network.stop_nodes(*builders)
remaining_paths = list_output_files()
for path in remaining_paths:
    path.chmod(0o644)
network.start_nodes("mirror-1", wait=False)
network.start_nodes(*builders)
network.init_client("client")
results = []
wait_until(lambda: results.append(network.run("install", "example", home="client", check=False)) or results[-1].returncode == 0, 40, 1)
status = network.run_json("status", "example", "--channel", "stable")["package"]["status"]
exit_with(int(results[-1].returncode != 0), f"{len(remaining_paths)} of {len(paths)} output files remain; the package is {status}; "
                                            f"install gives {summarize_result(results[-1])}")
