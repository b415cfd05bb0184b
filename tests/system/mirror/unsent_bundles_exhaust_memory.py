#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises B8 and O12 (a role's memory is bounded), and docs/evidence.md#limits, which bounds only the concurrent assemblies.

Trigger: 3,000 returning clients, each with another last checkpoint, ask one mirror for the bundle of 1,500 actions (1.4 MB),
and read it at 17 KiB/s, which is above the minimum rate of `hearth install`.
Expected: the mirror's memory does not follow the number of readers, and grows by under 1.5 GB. It may refuse requests, as it does for blobs.
Seen: it holds a whole bundle for each connection, without a limit below that of 65,536 connections.
CONTROL=1 has clients with equal requests, which share a cached response.
"""

import resource
import socket

from crowd_installs import *

CLIENT_COUNT, BYTES_PER_SECOND, MAX_GROWTH_BYTES = get_setting("CLIENT_COUNT", 3000), 17 << 10, 1_500_000_000


def check_case(network):
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    network.start_network("--operators", 3, "--slots", 16)
    network.publish_release(format_graph(), timeout_seconds=200)
    # The MTU of loopback would give each connection a send buffer of several megabytes.
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    require(network.get_evidence_size("mirror-0") > CLIENT_COUNT, "the log has fewer entries than CLIENT_COUNT")
    pid, connections, statuses = network.pids["mirror-0"], [], {}
    start_bytes = peak_bytes = read_anonymous_bytes(pid)
    start_cpu_seconds = read_cpu_seconds(pid)
    for second in range(40):
        end_time = time.monotonic() + 1
        for index in range(len(connections), min(CLIENT_COUNT, len(connections) + CLIENT_COUNT // 30)):
            connection, body = socket.socket(), encode_bundle_request(1 if IS_CONTROL else 1 + index)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            connection.connect(("127.0.0.1", get_port(network, "mirror-0")))
            connection.sendall(f"POST /v1/bundle HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len(body)}\r\n\r\n".encode() + body)
            connection.setblocking(False)
            connections.append(connection)
        for connection in connections:
            try:
                statuses.setdefault(connection, connection.recv(BYTES_PER_SECOND)[9:12].decode(errors="replace"))
            except OSError:
                pass
        peak_bytes = max(peak_bytes, read_anonymous_bytes(pid))
        if second % 5 == 4:
            log_message(f"{len(statuses)} responses; anonymous memory {peak_bytes / 1e6:.0f} MB")
        time.sleep(max(0, end_time - time.monotonic()))
    require(len(statuses) > 0.8 * CLIENT_COUNT, f"only {len(statuses)} of {CLIENT_COUNT} requests have a response")
    return peak_bytes - start_bytes < MAX_GROWTH_BYTES, (
        f"with {CLIENT_COUNT} slow readers, the mirror's anonymous memory rose from {start_bytes / 1e6:.0f} to {peak_bytes / 1e6:.0f} MB, in "
        f"{read_cpu_seconds(pid) - start_cpu_seconds:.0f} s of CPU; statuses {dict(collections.Counter(statuses.values()))}; /health is {network.get_health('mirror-0')[0]}")


run_case(check_case)
