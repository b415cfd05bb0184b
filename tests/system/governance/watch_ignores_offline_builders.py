#!/usr/bin/env python3
# CI: required
"""Promise: O30 (`watch` reports `builders` when no machine can build the rest of a channel's latest release).

Trigger: every builder of the network is stopped, and a release is published.
Expected: the watcher reports a failure of `builders` within 60 s, which are 120 checks.
CONTROL=1 keeps the builders running, and publishes a package that needs more memory than any of them has.
"""

import json
import subprocess
from pathlib import Path

from operator_network import HEARTH, IS_CONTROL, Network, create_package, exit_with, wait_until

network = Network(mirror_count=1)
network.publish([create_package("example")])
Path("received").touch()
network.processes["watch-1"] = subprocess.Popen([HEARTH, "--home", "homes/watcher", "watch", "--interval", "500ms", "--command", "cat >>received"])


def list_events():
    notifications = map(json.loads, Path("received").read_text().splitlines())
    return [(event["event"], event["cause"]["kind"]) for notification in notifications for event in notification["events"]]


if not IS_CONTROL:
    network.stop_nodes(*network.list_nodes("builder"))
fields = {"resources": {"memory": "100 TiB"}} if IS_CONTROL else {}
network.publish([create_package("example", "2", **fields)], wait_seconds=0)
is_reported = wait_until(lambda: ("failure", "builders") in list_events(), 60)
if network.processes["watch-1"].poll() is not None:
    raise RuntimeError("the watcher has exited")
status = " ".join(network.run("status", "--channel", "stable").stdout.split())
exit_with(int(not is_reported), f"{len(network.list_nodes('builder'))} builders run; the watcher reported {list_events()}; status: {status}")
