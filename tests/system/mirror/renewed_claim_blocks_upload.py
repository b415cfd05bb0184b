#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises M9 ("uploads survive stalled vouchers"), B4 and B7.

Trigger: one voucher of three is the first to ask each mirror for the parts of an output. Every 1.5 s it sends invalid bytes, which
releases the parts, and asks for them again. It signs nothing but what its builder signed.
Expected: another voucher takes over, and a mirror holds the output within 10 s.
Seen: the other vouchers get no part, because a takeover needs an assignment that is 2 s old, and each renewal resets that age.
CONTROL=1 asks for the parts once, and then stays silent.
"""

import http.client
import http.server
import socket
import struct

from package_devnet import *

HAS_CLAIMED = threading.Event()
CLAIM_LOCK = threading.Lock()
HONEST_REQUEST_TIMES = []
BLOB_IDS = []


def renew_claim(address, path, headers, barrier):
    encoding = bytes.fromhex(headers["hearth-chunk"])[:40]
    headers = {**headers, "hearth-chunk": (encoding + struct.pack("<BQQ", 0, 0, 1 << 20)).hex()}

    def format_request(body):
        lines = "".join(f"{name}: {value}\r\n" for name, value in {**headers, "content-length": len(body)}.items())
        return f"PATCH {path} HTTP/1.1\r\n{lines}\r\n".encode() + body

    host, port = address.split(":")
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(format_request(b""))
        log_message(address, connection.recv(4096)[:15])
        barrier.wait()
        for _ in range(0 if IS_CONTROL else 100):
            time.sleep(1.5)
            connection.sendall(format_request(bytes(512)) + format_request(b""))
            connection.recv(65536)


def start_voucher_proxy(address, mirror_addresses, is_dishonest):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {name.lower(): value for name, value in self.headers.items()}
            if self.command == "PATCH" and is_dishonest:
                if CLAIM_LOCK.acquire(blocking=False):
                    BLOB_IDS.append(self.path.rsplit("/", 1)[1])
                    barrier = threading.Barrier(len(mirror_addresses), HAS_CLAIMED.set)
                    for each in mirror_addresses:
                        threading.Thread(target=renew_claim, args=(each, self.path, headers, barrier), daemon=True).start()
                return self.send_error(503)
            if self.command == "PATCH":
                HAS_CLAIMED.wait(30)
                HONEST_REQUEST_TIMES.append(time.monotonic())
            if body and self.command in ("PUT", "PATCH"):
                log_message(f"{self.command} of {len(body)} bytes to {address}, is_dishonest={is_dishonest}")
            connection = http.client.HTTPConnection(address, timeout=40)
            connection.request(self.command, self.path, body, headers)
            response = connection.getresponse()
            body = response.read()
            connection.close()
            self.send_response_only(response.status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_HEAD = do_POST = do_PUT = do_PATCH = forward_request

        def log_message(self, *arguments):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.handle_error = lambda *arguments: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    addresses = [network.urls[name].removeprefix("http://").rstrip("/") for name in mirrors]
    for index, name in enumerate(network.list_nodes("builder")):
        network.stop_node(name)
        overrides = ", ".join(f'"http://{each}" = "{start_voucher_proxy(each, addresses, index == 0)}"' for each in addresses)
        path = Path(network.get_config_path(name))
        path.write_text(f"url_overrides = {{ {overrides} }}\n{path.read_text()}")
        network.start_node(name)
    Path(network.collection, "packages.toml").write_text(format_synthetic_package("tool", 1, 20_000))
    network.run_hearth("-q", "publish", network.collection, "--channel", "stable", must_succeed=True)
    require(HAS_CLAIMED.wait(60), "the first builder did not upload")
    require(wait_until(lambda: HONEST_REQUEST_TIMES, 30), "no other builder uploaded")
    start_time = time.monotonic()
    is_stored = wait_until(lambda: network.list_holders(BLOB_IDS[0]), 40)
    duration = time.monotonic() - start_time
    return bool(is_stored) and duration <= 10, (
        f"the output is on {'a' if is_stored else 'no'} mirror after {duration:.1f} s and {len(HONEST_REQUEST_TIMES)} requests of honest vouchers")


run_case(check_case)
