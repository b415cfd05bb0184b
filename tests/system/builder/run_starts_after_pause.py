#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: S18 (after `builder pause`, no run starts until `resume`).

Trigger: the link from the scheduler to an idle builder stalls for about 1 s. Meanwhile a release is published and the builder is paused.
Expected: a builder whose `pause` reported 0 active runs completes no run before `resume`.
CONTROL=1 pauses the builder before the release, with the same stall.
"""

import contextlib
import socket
import threading
import time

from operator_network import IS_CONTROL, Network, create_package, exit_with

ATTEMPT_COUNT = 5
PROXY_PORT = 7801
is_link_up = threading.Event()
is_link_up.set()


def copy_bytes(source, destination, is_downlink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if is_downlink:
                is_link_up.wait()
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def serve_proxy(listener):
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", Network.FIRST_PORTS["scheduler"] + 1))
        for arguments in ((client, server, False), (server, client, True)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def control_builder(command):
    return network.run_json("builder", command, "--config", "network/builder-1/config.toml")


network = Network(mirror_count=1, operator_count=3)
threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", PROXY_PORT)),), daemon=True).start()
network.stop_nodes("builder-1")
network.update_config("builder-1", url_overrides={network.get_url("scheduler-1"): f"http://127.0.0.1:{PROXY_PORT}"})
network.start_nodes("builder-1")
for attempt_index in range(ATTEMPT_COUNT):
    network.publish([create_package("example", f"{attempt_index}.0")])
    if IS_CONTROL:
        control_builder("drain")
    time.sleep(0.3)
    is_link_up.clear()
    network.publish([create_package("example", f"{attempt_index}.1")], wait_seconds=0)
    time.sleep(1)
    before = control_builder("pause")
    is_link_up.set()
    time.sleep(2)
    after = control_builder("status")
    started_count = sum(after[key] - before[key] for key in ("active_run_count", "completed_run_count"))
    if started_count > 0:
        exit_with(1, f"pause reported {before['active_run_count']} active runs, and {started_count} started afterwards, with is_paused = {after['is_paused']}")
    control_builder("resume")
exit_with(0, f"no run started during {ATTEMPT_COUNT} pauses")
