#!/usr/bin/env python3
"""Promise: B4 (every scheduled action gets its builds).
Trigger: the replicas of 4ae497b are killed between a `Schedule` entry and its seed, and restart with the current binary.
Expected: the leader appends the `Rules` leaf, without which no replica gives a share, and the seed, with no other append.
CONTROL=1 restarts the old binary, which appends only the seed.
"""

import contextlib
import os
import signal
import socket
import threading
import time

from operator_network import HEARTH, IS_CONTROL, Network, create_package, exit_with, wait_until


def copy_with_delay(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            time.sleep(0.1)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, port):
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", port))
        except OSError:
            client.close()
            continue
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_with_delay, args=pair, daemon=True).start()


def fetch_log_size():
    return max(network.fetch_replica_status(name).get("log_size", 0) for name in replicas)


network = Network(binary=os.environ["HEARTH_4AE497B"], mirror_count=1)
replicas, followers = network.list_nodes("log"), network.list_nodes("mirror", "scheduler", "builder")
network.stop_nodes(*followers)
network.publish([create_package("tool")], wait_seconds=0)
published_size = fetch_log_size()
network.stop_nodes(*replicas)
for number, name in enumerate(replicas, 1):
    network.update_config(name, listen=f"127.0.0.1:{7410 + number}")
    listener = socket.create_server(("127.0.0.1", 7400 + number))
    threading.Thread(target=run_proxy, args=(listener, 7410 + number), daemon=True).start()
network.start_nodes(*replicas)
network.start_nodes(*followers, wait=False)
assert wait_until(lambda: fetch_log_size() > published_size, 60, 0.005), "nothing was scheduled"
scheduled_size = fetch_log_size()
network.stop_nodes(*replicas, *followers, signal_number=signal.SIGKILL)
assert scheduled_size == published_size + 1, "the seed was appended before the kill"
if not IS_CONTROL:
    network.binary = HEARTH
network.start_nodes(*replicas)
expected_size = scheduled_size + (1 if IS_CONTROL else 2)
if not wait_until(lambda: fetch_log_size() == expected_size):
    exit_with(1, f"the log has {fetch_log_size()} leaves, expected {expected_size}")
network.start_nodes(*followers)
network.init_client("client")
is_installed = wait_until(lambda: network.run("install", "tool", home="client", check=False).returncode == 0, 60)
exit_with(int(not is_installed), f"the schedule got its seed; installed: {bool(is_installed)}")
