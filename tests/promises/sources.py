"""Loopback sources that forward to a mirror and damage, replay or delay its responses."""

import contextlib
import random
import struct
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from formats import Reader, rewrite_checksums
from network import send_request

MODES = ("flip_evidence", "flip_blobs", "swap_blobs", "truncate", "garbage", "stall", "replay")
STALL_SECONDS = 20


def alter_blob(blob: bytes) -> bytes:
    """Changes a content byte and repairs the checksums, so that only the hash can reveal it."""
    data = bytearray(blob)
    data[len(data) // 2] ^= 1
    return rewrite_checksums(bytes(data))


def alter_batch(body: bytes, mode: str) -> bytes:
    reader, blobs = Reader(body), []
    while reader.offset < len(body):
        blobs.append(reader.read_string())
    blobs = blobs[1:] + blobs[:1] if mode == "swap_blobs" else [blob and alter_blob(blob) for blob in blobs]
    return b"".join(struct.pack("<I", len(blob)) + blob for blob in blobs)


class BadSource(ThreadingHTTPServer):
    def __init__(self, mode: str, mirror_url: str, seed: int) -> None:
        super().__init__(("127.0.0.1", 0), BadSourceHandler)
        self.mode, self.mirror_url = mode, mirror_url
        self.generator = random.Random(f"{seed}/{mode}")
        self.first_responses: dict[str, bytes] = {}
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def alter_response(self, path: str, body: bytes) -> bytes:
        if self.mode == "garbage":
            return self.generator.randbytes(len(body))
        if self.mode == "replay":
            return self.first_responses.setdefault(path, body)
        if self.mode == "flip_evidence" and "blobs" not in path:
            data = bytearray(body)
            data[self.generator.randrange(len(data))] ^= 1 << self.generator.randrange(8)
            return bytes(data)
        if self.mode in ("flip_blobs", "swap_blobs") and path.startswith("/v1/blobs"):
            return alter_batch(body, self.mode)
        if self.mode in ("flip_blobs", "swap_blobs") and path.startswith("/blobs/"):
            return alter_blob(body)
        return body


class BadSourceHandler(BaseHTTPRequestHandler):
    server: BadSource

    def forward_request(self, request_body: bytes | None) -> None:
        headers = {name: self.headers[name] for name in ("Content-Type",) if name in self.headers}
        status, body = send_request(self.server.mirror_url + self.path, request_body, headers)
        if status == 200 and body:
            body = self.server.alter_response(self.path, body)
        with contextlib.suppress(OSError):
            self.send_response(status or 502)
            self.send_header("Content-Length", str(len(body)))
            if self.path.startswith("/v1/blobs"):
                self.send_header("Content-Type", "application/vnd.hearth.blobs")
            self.end_headers()
            self.wfile.write(body[: len(body) // 2] if self.server.mode in ("truncate", "stall") else body)
            if self.server.mode == "stall":
                time.sleep(STALL_SECONDS)

    def do_GET(self) -> None:
        self.forward_request(None)

    def do_POST(self) -> None:
        self.forward_request(self.rfile.read(int(self.headers["Content-Length"])))

    def log_message(self, format: str, *args: object) -> None:
        """Suppresses the access log."""
