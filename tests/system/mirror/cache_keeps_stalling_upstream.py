#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises M11 (a cache can be a client's only source), B5 and B8 (sources that "serve corrupt bytes or simply stall" are bypassed).

Trigger: the link of the first of a cache's three upstream mirrors passes small responses, and stalls every connection after 100 kB.
The other two mirrors are healthy. With FAULT=corrupt, that mirror's proxy flips one bit of each evidence response instead.
Expected: an install through the cache succeeds, at the latest on a retry, as an install from the same three URLs does.
Seen: every install exits 4, while the cache's /health is 200. The cache prefers the last server whose response *header* was a success.
CONTROL=1 has no fault.
"""

import socket

from crowd_installs import *

FAULT = "none" if IS_CONTROL else get_setting("FAULT", "stall")
STALL_BYTES = 100_000


def forward_bytes(source, destination, fault):
    byte_count = 0
    try:
        while block := source.recv(32768):
            byte_count += len(block)
            if fault == "stall" and byte_count > STALL_BYTES:
                continue
            if fault == "corrupt" and len(block) > 20_000:
                block = block[:10_000] + bytes([block[10_000] ^ 1]) + block[10_001:]
            destination.sendall(block)
    except OSError:
        pass
    source.close()
    destination.close()


def start_faulty_link(port):
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for arguments in ((client, server, "none"), (server, client, FAULT)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    network.publish_release(format_graph(300), timeout_seconds=200)
    urls = [start_faulty_link(get_port(network, "mirror-0")), network.urls["mirror-1"], network.urls["mirror-2"]]
    cache = network.add_node("cache", 9200, upstream=urls)
    network.wait_for_health([cache])
    direct = network.install_in_new_home("app", "--no-mirrors", *(f"--source={url}" for url in urls))
    require(direct.returncode == 0, f"an install from the cache's upstream URLs failed: {get_last_line(direct)}")
    statuses, start_time = [], time.monotonic()
    while time.monotonic() - start_time < 60 and 0 not in statuses:
        result = network.install_in_new_home("app", "--source", network.urls[cache], "--no-mirrors")
        statuses.append(result.returncode)
        time.sleep(2)
    return 0 in statuses, (f"exit statuses of installs through the cache in {time.monotonic() - start_time:.0f} s, with two healthy upstream mirrors: {statuses}; "
                           f"its /health is {network.get_health(cache)[0]}; {get_last_line(result)[:250]}")


run_case(check_case)
