#!/usr/bin/env python3
"""Promise: docs/operators.md#configuration (`~/` in a path is expanded).

Trigger: a replica has `blob_store = "~/store"`, and that directory exists.
Expected: it starts.
CONTROL=1 writes the absolute path.
"""

from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, is_healthy, wait_until

network = Network(mirror_count=1, operator_count=0)
Path("store").mkdir()
network.stop_nodes("log-1")
network.update_config("log-1", options={"blob_store": str(network.directory / "store") if IS_CONTROL else "~/store"})
network.start_nodes("log-1", wait=False, environment={"HOME": str(network.directory)})
process = network.processes["log-1"]
wait_until(lambda: process.poll() is not None or is_healthy(network, "log-1"))
exit_with(int(not is_healthy(network, "log-1")), f"exit status {process.poll()}: {network.read_log('log-1', 1)}")
