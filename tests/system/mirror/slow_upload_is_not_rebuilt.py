#!/usr/bin/env python3
"""Promises: M6 and M9. The counterpart of false_upload_claim_delays_rebuild.py: a true claim does not expire.

Trigger: three builders upload an output of 3 MB at 8 kB/s each, which takes over 100 s.
Expected: no mirror lists it as lost.
CONTROL=1 does not limit the rate.
"""

import contextlib
import select
import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import mirror_devnet as base

BYTES_PER_SECOND = 1e9 if base.IS_CONTROL else 8000


def start_proxy(url, link_lock):
    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1]))) as upstream:
                while data := (source := select.select([upstream, self.request], [], [])[0][0]).recv(1000):
                    if source is upstream:
                        self.request.sendall(data)
                        continue
                    with link_lock:
                        time.sleep(len(data) / BYTES_PER_SECOND)
                    upstream.sendall(data)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_address[1]}"


def check_case(network):
    network.start_network("--operators", 3)
    urls = [network.urls[name] for name in network.list_nodes("mirror")]
    for name in network.list_nodes("builder"):
        link_lock = threading.Lock()
        with open(network.get_config_path(name), "a") as config_file:
            config_file.write("\n[url_overrides]\n" + "".join(f'"{url}" = "{start_proxy(url, link_lock)}"\n' for url in urls))
        network.restart_nodes([name])
    start_time, loss_count = time.monotonic(), 0
    with ThreadPoolExecutor() as executor:
        publication = executor.submit(network.publish_release, base.format_synthetic_package("tool", 1, 3_000_000), timeout_seconds=440)
        while not publication.done():
            responses = [base.send_request(url + "/v1/lost-outputs") for url in urls]
            loss_count += sum(status == 200 and body != bytes(4) for status, body in responses)
            time.sleep(0.5)
    publication.result()
    return loss_count == 0, f"installable after {time.monotonic() - start_time:.0f} s; {loss_count} responses listed a lost output"


base.run_case(check_case)
