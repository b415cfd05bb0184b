#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: docs/blobs.md#full-links (installs are deferred only while others fill the link).

Trigger: 12 users at different addresses each download a large package at 100 kB/s from each mirror, whose link is unlimited. The mirrors
have served nothing faster since their start. Then 3 users a second install a small package.
Expected: no install is deferred.
CONTROL=1 gives the slow users one address.
"""

import socket

from crowd_installs import *

READER_COUNT, BYTES_PER_SECOND = get_setting("READER_COUNT", 12), get_setting("BYTES_PER_SECOND", 100_000)


def read_slowly(connections):
    while True:
        for connection in list(connections):
            try:
                connection.recv(BYTES_PER_SECOND // 10)
            except OSError:
                pass
        time.sleep(0.1)


def count_deferrals(network):
    metrics = "".join(send_request(network.urls[name] + "/metrics")[1].decode() for name in network.list_nodes("mirror"))
    return sum(map(int, re.findall(r"installs_deferred_total (\d+)", metrics)))


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("large", 1, 30_000_000) + format_synthetic_package("app", 1, get_setting("APP_BYTES", 20_000)))
    mirrors = network.list_nodes("mirror")
    blob_id = max(network.list_blob_ids(mirrors[0]) | network.list_blob_ids(mirrors[1]), key=lambda each: max(os.path.getsize(network.get_blob_path(name, each)) for name in network.list_holders(each)))
    require(wait_until(lambda: len(network.list_holders(blob_id)) == len(mirrors), 30), "a mirror lacks the large output")
    network.restart_nodes(mirrors)
    network.wait_for_health(mirrors)
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    connections = []
    threading.Thread(target=read_slowly, args=(connections,), daemon=True).start()
    for index in range(READER_COUNT):
        for name in mirrors:
            connection = socket.socket()
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
            connection.bind((f"127.0.1.{1 if IS_CONTROL else 1 + index}", 0))
            connection.connect(("127.0.0.1", get_port(network, name)))
            connection.sendall(f"GET /blobs/{blob_id[:2]}/{blob_id} HTTP/1.1\r\nhost: localhost\r\n\r\n".encode())
            connection.setblocking(False)
            connections.append(connection)
    crowd, start_time = Crowd(network, "app"), time.monotonic()
    crowd.start_arrivals(3, 40)
    time.sleep(42)
    description, unfinished_count = crowd.describe_interval(start_time, time.monotonic()), len(crowd.processes)
    crowd.stop_installs()
    longest_seconds = max(each.duration for each in crowd.results)
    deferral_count = count_deferrals(network)
    return not deferral_count and not unfinished_count, f"{deferral_count} deferrals; {description}; the slowest finished install took {longest_seconds:.1f} s"


run_case(check_case)
