#!/usr/bin/env python3
# CI: required
"""Promise: O30 (`watch` checks every 15 s, and reports a node after three consecutive checks).

Trigger: all three mirrors stop answering but keep their connections open (SIGSTOP), so that no client can install.
Expected: with the default interval, the watcher reports a mirror within 120 s. Three checks and their health timeouts take 60 s.
CONTROL=1 kills the mirrors instead.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from operator_network import HEARTH, IS_CONTROL, Network, create_package, exit_with, fetch_url, wait_until

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "120"))

network = Network()
for channel in ("stable", "staging"):
    network.publish([create_package("example")], channel=channel)
Path("received").touch()
command = [HEARTH, "--home", "homes/watcher", "watch", "--listen", "127.0.0.1:7800", "--command", "cat >>received"]
network.processes["watch-1"] = subprocess.Popen(command)
if not wait_until(lambda: b'release_sequence{channel="staging"}' in fetch_url("http://127.0.0.1:7800/metrics")[1]):
    raise RuntimeError("the watcher has finished no check")
for name in network.list_nodes("mirror"):
    network.processes[name].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
start_time = time.monotonic()
is_reported = wait_until(lambda: f"failure: node {network.get_url('mirror-1')}" in Path("received").read_text(), TIMEOUT_SECONDS)
exit_with(int(not is_reported), f"{time.monotonic() - start_time:.0f} s after all 3 mirrors failed, the watcher has reported one: {is_reported}")
