#!/usr/bin/env python3
"""Promises: M7 and M9. An evicted output returns on request, despite a mirror that does not serve.

Trigger: one mirror of three claims to be receiving every blob. No builder holds the evicted output.
Expected: it is rebuilt within 100 s.
Seen: the other mirrors wait for an hour.
CONTROL=1 has that mirror answer that it lacks each blob.
"""

import http.server
import threading
import time

import mirror_devnet as base


class ClaimingHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        count_bytes = self.rfile.read(int(self.headers["Content-Length"]))[:4]
        is_claim = self.path.startswith("/v1/blob-states") and not base.IS_CONTROL
        is_query = self.path.startswith(("/v1/blob-states", "/v1/has-blobs"))
        body = count_bytes + bytes([is_claim]) * int.from_bytes(count_bytes, "little") if is_query else b""
        self.send_response_only(200 if is_query else 503)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    network.restart_nodes(mirrors, max_bound_bytes=3_000_000)
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    network.wait_for_health(mirrors)
    network.publish_release(base.format_synthetic_package("library", "1", 2_000_000))
    (blob_id,) = network.install_in_new_home("library").blob_ids
    network.publish_release(base.format_synthetic_package("library", "2", 2_000_000))
    base.require(base.wait_until(lambda: not network.list_holders(blob_id), 20), "version 1 was not evicted")
    network.stop_node(mirrors[2])
    server = http.server.ThreadingHTTPServer(("127.0.0.1", int(network.urls[mirrors[2]].rsplit(":", 1)[1])), ClaimingHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url, start_time = f"{network.urls[mirrors[0]]}/blobs/{blob_id[:2]}/{blob_id}", time.monotonic()
    is_restored = base.wait_until(lambda: base.send_request(url)[0] == 200, 100, 1)
    return is_restored, f"restored after {time.monotonic() - start_time:.0f} s: {is_restored}"


base.run_case(check_case)
