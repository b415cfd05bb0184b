#!/usr/bin/env python3
# CI: skipped, it depends on timing and takes 2 GB of memory
"""Promises B8 and M3: slow readers cost other clients time, but do not refuse their installs.

Trigger: 450 clients at each mirror, each with another last checkpoint, read a bundle of 1.4 MB at 17 KiB/s, which is above the
minimum rate of `hearth install`.
Expected: another client installs the same package.
Seen: the readers hold the 512 MiB for unsent answers, and every mirror answers 503 until the client gives up.
CONTROL=1 has 45 such clients at each mirror.
"""

import resource
import socket

from crowd_installs import *

CLIENT_COUNT, BYTES_PER_SECOND = 45 if IS_CONTROL else 450, 17 << 10


def read_slowly(connections):
    while True:
        for connection in list(connections):
            try:
                connection.recv(BYTES_PER_SECOND)
            except OSError:
                pass
        time.sleep(1)


def check_case(network):
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    network.start_network("--operators", 3, "--slots", 16)
    network.publish_release(format_graph(), timeout_seconds=200)
    # The MTU of loopback would give each connection a send buffer of several megabytes.
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    connections, statuses = [], collections.Counter()
    threading.Thread(target=read_slowly, args=(connections,), daemon=True).start()
    for index in range(CLIENT_COUNT):
        new_connections = []
        for name in network.list_nodes("mirror"):
            connection, body = socket.socket(), encode_bundle_request(1 + index)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            connection.connect(("127.0.0.1", get_port(network, name)))
            connection.sendall(f"POST /v1/bundle HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len(body)}\r\n\r\n".encode() + body)
            new_connections.append(connection)
        for connection in new_connections:
            statuses[connection.recv(1024)[9:12].decode()] += 1
            connection.setblocking(False)
        connections += new_connections
    start_time = time.monotonic()
    result = network.install_in_new_home("app", timeout_seconds=60)
    return result.returncode == 0, (
        f"beside slow readers with the statuses {dict(statuses)}, install exits {result.returncode} after "
        f"{time.monotonic() - start_time:.0f} s: {get_last_line(result)[:250]}")


run_case(check_case)
