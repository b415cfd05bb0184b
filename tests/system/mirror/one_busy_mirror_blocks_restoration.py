#!/usr/bin/env python3
# Promises M7, M6 and M9: an evicted or lost output is restored, despite a mirror that does not serve.
# Trigger: one mirror of three answers every request with 429, as an overloaded mirror or its rate-limiting proxy does.
# Expected: the two healthy mirrors restore an evicted output from the builders, which still hold it.
# Got: they take the 429 for an upload in progress, and for an hour ask neither the builders nor the scheduler.
# CONTROL=1 makes that mirror answer 503 instead.
import http.server, threading
from mirror_devnet import *


class RefusingHandler(http.server.BaseHTTPRequestHandler):
    def refuse_request(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response_only(503 if IS_CONTROL else 429)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_GET = do_HEAD = do_POST = do_PUT = do_PATCH = refuse_request


def check_case(network):
    network.start_network()
    mirrors = network.list_nodes("mirror")
    network.restart_nodes(mirrors, max_bound_bytes=3_000_000)
    network.wait_for_health(mirrors)
    network.publish_release(format_synthetic_package("library", "1", 2_000_000))
    (blob_id,) = network.install_in_new_home("library").blob_ids
    network.publish_release(format_synthetic_package("library", "2", 2_000_000))
    require(wait_until(lambda: not network.list_holders(blob_id), 20), "version 1 was not evicted")
    network.stop_node("mirror-2")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", int(network.urls["mirror-2"].rsplit(":", 1)[1])), RefusingHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    result = network.install_in_new_home("library", "--release", 2, timeout_seconds=150)
    return result.returncode == 0, f"install of the evicted output: exit status {result.returncode}: {get_last_line(result)}"


run_case(check_case)
