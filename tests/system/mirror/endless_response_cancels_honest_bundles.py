#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises B5, B8, C27 and V14: a source that stalls or sends invalid evidence is bypassed.

Trigger: the first source answers a bundle request without Content-Length, sends 4 MB of zeros at once and then 24 kB/s.
The other sources are the three honest mirrors, each at 1 MB/s.
Expected: the install succeeds within 20 s.
Seen: each honest response is cancelled as trailing, because a response of unknown length counts as one byte from its end.
CONTROL=1 has a first source that sends nothing.
"""

import http.server

from crowd_installs import *
from package_devnet import start_proxy


class EndlessHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(bytes(0 if IS_CONTROL else 4_000_000))
        for _ in range(15_000):
            self.wfile.write(bytes(0 if IS_CONTROL else 240))
            time.sleep(0.01)

    def do_GET(self):
        self.send_error(404)

    def log_message(self, *arguments):
        pass


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    network.publish_release(format_graph(300), timeout_seconds=200)
    bundle_sizes = []

    def write_body(path, body, connection):
        if not path.startswith("/v1/bundle"):
            return connection.write(body)
        bundle_sizes.append(len(body))
        for offset in range(0, len(body), 10_000):
            connection.write(body[offset:offset + 10_000])
            time.sleep(0.01)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), EndlessHandler)
    server.handle_error = lambda *arguments: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    urls = [f"http://127.0.0.1:{server.server_port}"]
    urls += [start_proxy(network.urls[name], write_body=write_body) for name in network.list_nodes("mirror")]
    home = network.create_home("--no-mirrors", *(f"--source={url}" for url in urls))
    start_time = time.monotonic()
    result = network.run_hearth("-q", "--home", home, "install", "app", timeout_seconds=get_setting("TIMEOUT_SECONDS", 45))
    duration = time.monotonic() - start_time
    return result.returncode == 0 and duration <= 20, (
        f"install: exit status {result.returncode} after {duration:.1f} s and {len(bundle_sizes)} requests to honest mirrors "
        f"for a bundle of {max(bundle_sizes, default=0)} bytes")


run_case(check_case)
