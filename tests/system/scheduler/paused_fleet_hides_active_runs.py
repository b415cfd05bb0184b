#!/usr/bin/env python3
# CI: skipped, its result under load is not known
"""Promises: S2 (`status` says what is missing), S18 (no pause interrupts a run), O30 (`watch` reports failures).

Trigger: all three builders are paused while they run the only build of a release, as at the end of common `active_hours`.
Expected: the build finishes, `status` never says that operators are missing, and `watch` reports no failure.
CONTROL=1 pauses only two builders.
"""

import json
import subprocess
from pathlib import Path

from operator_network import HEARTH, IS_CONTROL, Network, create_root_package, exit_with, wait_until

network = Network(operator_count=3, mirror_count=1, slot_count=1)
root_package = create_root_package("sleep")
network.publish([root_package])
Path("received").touch()
network.processes["watch-1"] = subprocess.Popen([HEARTH, "--home", "homes/watcher", "watch", "--interval", "1s", "--command", "cat >>received"])
command = {"root": "root", "profile": "isolated", "script": "sleep 50; echo done >$out/file"}
network.publish([root_package, {"name": "long", "version": "1", "command": command}], wait_seconds=0)
details = []


def fetch_package():
    package = network.run_json("status", "long", "--channel", "stable")["package"]
    if package.get("detail") and package["detail"] not in details:
        details.append(package["detail"])
    return package


if not wait_until(lambda: "3 runs in progress" in (fetch_package().get("detail") or "")):
    raise RuntimeError(f"the build has not started: {details}")
for name in network.list_nodes("builder")[IS_CONTROL:]:
    network.run("builder", "pause", "--config", f"network/{name}/config.toml")
details.clear()
if not wait_until(lambda: fetch_package()["status"] == "installable", 90, 1):
    exit_with(1, f"the build has not finished: {details}")
events = [event for line in Path("received").read_text().splitlines() for event in json.loads(line)["events"]]
failures = [event["detail"] for event in events if event["event"] == "failure"]
exit_with(int(bool(failures) or any("too few" in detail for detail in details)), f"the build has finished; status said {details}; watch reported {failures}")
