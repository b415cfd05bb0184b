#!/usr/bin/env python3
# CI: skipped, it is an open bug
"""Promise M17: a mirror refuses downloads only on a full link (docs/blobs.md, "Full links").

Trigger: a mirror's link is unlimited, and 12 connections download a large blob from it at 100 kB/s each. Once a second, 20 builders
download a blob of 1 kB at the same time.
Expected: no builder gets 429.
Seen: the mirror takes the slow readers for a full link.
CONTROL=1 has 2 slow readers.
"""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

from crowd_installs import *

READER_COUNT, BYTES_PER_SECOND = 2 if IS_CONTROL else 12, 100_000
BUILDER_COUNT, BURST_COUNT, MIRROR_NAME = 20, 20, "mirror-0"


def read_slowly(port, path):
    with contextlib.suppress(OSError), socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        connection.connect(("127.0.0.1", port))
        connection.sendall(f"GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n".encode())
        while connection.recv(BYTES_PER_SECOND // 10):
            time.sleep(0.1)


def find_blob_path(network, name):
    (blob_id,) = network.install_in_new_home(name).blob_ids
    require(wait_until(lambda: MIRROR_NAME in network.list_holders(blob_id), 60), f"{MIRROR_NAME} lacks the output of {name}")
    return f"/blobs/{blob_id[:2]}/{blob_id}"


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("large", 1, 20_000_000) + format_synthetic_package("small", 1))
    large_path, small_url = find_blob_path(network, "large"), network.urls[MIRROR_NAME] + find_blob_path(network, "small")
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    for _ in range(READER_COUNT):
        threading.Thread(target=read_slowly, args=(get_port(network, MIRROR_NAME), large_path), daemon=True).start()
    statuses = collections.Counter()
    with ThreadPoolExecutor(BUILDER_COUNT) as executor:
        for _ in range(BURST_COUNT):
            time.sleep(1)
            statuses.update(executor.map(lambda _: send_request(small_url, headers={"Priority": "u=7"}, timeout_seconds=30)[0], range(BUILDER_COUNT)))
    require(set(statuses) <= {200, 429}, f"the builders got the statuses {dict(statuses)}")
    return 429 not in statuses, f"beside {READER_COUNT} slow readers, the builders got the statuses {dict(statuses)}"


run_case(check_case)
