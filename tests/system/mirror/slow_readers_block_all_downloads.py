#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises B8 and M17 (a mirror refuses downloads on a full link; installs go first, and builders keep a quarter).

Trigger: a mirror has an idle link, and 4,200 connections download a large blob from it at 16 KiB/s each, repeating a refused request.
Expected: an install of 1 kB from that mirror finishes within 30 s.
Seen: every download gets 429, whatever its size and priority, while /health is 200. Each response for a blob over 1 MiB reserves
1 MiB of one budget until it ends, and nothing keeps a part of that budget for others.
CONTROL=1 has 400 readers.
"""

import resource
import socket

from crowd_installs import *

READER_COUNT, BYTES_PER_SECOND = 400 if IS_CONTROL else get_setting("READER_COUNT", 4200), get_setting("BYTES_PER_SECOND", 16 << 10)


def read_blob(port, blob_id, statuses, stop_event):
    """Keeps the last HTTP status of each reader in `statuses`."""
    request, connections = f"GET /blobs/{blob_id[:2]}/{blob_id} HTTP/1.1\r\nhost: localhost\r\n\r\n".encode(), {}
    while not stop_event.wait(1):
        for index in range(min(READER_COUNT, len(statuses) + 300)):
            if index not in connections:
                connection = connections[index] = socket.socket()
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
                connection.connect(("127.0.0.1", port))
                connection.sendall(request)
                connection.setblocking(False)
                statuses[index] = "waiting"
            try:
                block = connections[index].recv(BYTES_PER_SECOND)
            except BlockingIOError:
                continue
            except OSError:
                block = b""
            if statuses[index] == "waiting" or not block:
                statuses[index] = block[9:12].decode() or "closed"
            if statuses[index] != "200":
                connections.pop(index).close()


def check_case(network):
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    network.start_network("--operators", 3)
    name = "mirror-0"
    network.publish_release(format_synthetic_package("large", 1, 20_000_000) + format_synthetic_package("small", 1))
    (blob_id,) = network.install_in_new_home("large").blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 30), "the output has fewer than 3 copies")
    # The MTU and the send buffers of loopback would let the kernel take several megabytes of each response.
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    open("/proc/sys/net/ipv4/tcp_wmem", "w").write("4096 16384 131072")
    statuses, stop_event = {}, threading.Event()
    threading.Thread(target=read_blob, args=(get_port(network, name), blob_id, statuses, stop_event), daemon=True).start()
    for _ in range(5):
        time.sleep(5)
        log_message(dict(collections.Counter(statuses.copy().values())))
    start_time = time.monotonic()
    result = network.install_in_new_home("small", "--source", network.urls[name], "--no-mirrors", timeout_seconds=get_setting("TIMEOUT_SECONDS", 30))
    observation = (f"beside readers with the statuses {dict(collections.Counter(statuses.copy().values()))}, an install of 1 kB exits {result.returncode} after "
                   f"{time.monotonic() - start_time:.1f} s: {get_last_line(result)[:250]}; /health is {network.get_health(name)[0]}; "
                   f"the mirror has {read_anonymous_bytes(network.pids[name]) / 1e6:.0f} MB")
    stop_event.set()
    return result.returncode == 0, observation


run_case(check_case)
