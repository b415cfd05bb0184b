#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise: P2, and docs/threat-model.md: the replicas are trusted as a majority.
# Trigger: the operator of `log-3` runs it twice, with one key and a copy of its data. While `log-1` and `log-2` cannot reach
#   each other, each reaches another of the two processes.
# Expected: no two checkpoints of one size, each signed by a majority, have different roots.
# CONTROL=1 cuts no link, and leaves the second process paused.
import contextlib
import shutil
import signal
import socket
import threading

from core_network import MockedNetwork
from operator_network import IS_CONTROL, exit_with, fetch_url, wait_for_health, wait_until

REPLICA_PORTS = {"log-1": 7401, "log-2": 7402, "log-3": 7403}
COPY_PORT = 7404


class Link:
    """Forwards the connections of one replica to another."""

    def __init__(self, target_port):
        self.target_port, self.sockets = target_port, []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port or 1))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for pair in ((client, server), (server, client)):
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    def set_target(self, target_port):
        """None cuts the link."""
        self.target_port, sockets, self.sockets = target_port, self.sockets, []
        for connection in sockets:
            shut_down_socket(connection)


def shut_down_socket(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 16):
            destination.sendall(chunk)
    shut_down_socket(destination)


def create_links(source, targets):
    links.update({(source, target): Link(REPLICA_PORTS[target]) for target in targets})
    network.update_config(source, url_overrides={network.get_url(target): links[source, target].url for target in targets})


def route_third_replica(port):
    for source in ("log-1", "log-2"):
        links[source, "log-3"].set_target(port)


def append_advisory(names, package):
    """Returns the size and the root of a checkpoint of `names` that covers the advisory."""
    network.replicas, network.leader_name = names, names[0]
    index = network.append_submissions([network.sign_advisory("stable", package, "1")])[0]
    status, body = fetch_url(f"{network.get_url(names[0])}/checkpoint?min_size={index + 1}&wait_ms=20000", timeout=30)
    if status != 200:
        raise RuntimeError(f"{names[0]} has no checkpoint of size {index + 1}")
    return body.decode().splitlines()[1:3]


network, links = MockedNetwork(has_mirror=False), {}
network.stop_nodes(*REPLICA_PORTS)
shutil.copytree("network/log-3", "network/log-4")
network.update_config("log-4", listen=f"127.0.0.1:{COPY_PORT}")
for name in (*REPLICA_PORTS, "log-4"):
    create_links(name, [target for target in REPLICA_PORTS if target != {"log-4": "log-3"}.get(name, name)])
# Each of the two processes recovers as `log-3`, one after the other.
route_third_replica(COPY_PORT)
network.start_nodes("log-1", "log-2", "log-4")
network.processes["log-4"].send_signal(signal.SIGSTOP)
route_third_replica(REPLICA_PORTS["log-3"])
if not wait_until(lambda: any(network.fetch_replica_status(name).get("role") == "leader" for name in ("log-1", "log-2"))):
    raise RuntimeError("`log-1` and `log-2` elect no leader")
network.start_nodes("log-3")
wait_for_health(network, REPLICA_PORTS)

if not IS_CONTROL:
    for pair in (("log-1", "log-2"), ("log-2", "log-1"), ("log-4", "log-1"), ("log-3", "log-2")):
        links[pair].set_target(None)
    links["log-2", "log-3"].set_target(COPY_PORT)
    network.processes["log-4"].send_signal(signal.SIGCONT)
first = append_advisory(["log-1", "log-3", "log-2"] if IS_CONTROL else ["log-1", "log-3"], "first")
second = append_advisory(["log-3", "log-1", "log-2"] if IS_CONTROL else ["log-2", "log-4"], "second")
exit_with(int(first[0] == second[0] and first != second), f"the cosigned checkpoints after two acknowledged appends are {first} and {second}")
