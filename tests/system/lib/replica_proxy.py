"""A reverse proxy that changes the public responses of one replica."""

import http.client
import re
import struct
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from log_devnet import *


def encode_list(items):
    return struct.pack("<I", len(items)) + b"".join(items)


def wait_for_voters(devnet, replicas):
    """Waits until each of `replicas` is healthy and lists exactly devnet.replicas as the voters."""
    expected_ids = sorted(replica.replica_id for replica in devnet.replicas)
    has_converged = wait_until(lambda: all(each.get_status().get("voter_ids") == expected_ids for each in replicas), 60)
    require(has_converged, f"voter_ids did not become {expected_ids}: {[each.get_status() for each in replicas]}")
    devnet.wait_for_health(replicas)


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def forward_request(self):
        """Returns the replica's status, body and headers."""
        connection = http.client.HTTPConnection(self.server.upstream_address, timeout=40)
        try:
            connection.request(self.command, self.path, self.body, dict(self.headers))
            response = connection.getresponse()
            return response.status, response.read(), response.getheaders()
        except (OSError, http.client.HTTPException):
            return 502, b"", []
        finally:
            connection.close()

    def handle_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        create_response = self.server.routes.get(self.path.partition("?")[0], ProxyHandler.forward_request)
        status, body, headers = create_response(self)
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT = do_PATCH = do_HEAD = handle_request


class ReplicaProxy(ThreadingHTTPServer):
    """Serves the URL of `replica`, which restarts as a follower on another port. Peer traffic passes unchanged.

    `routes` maps a path to a function from a ProxyHandler to the status, body and headers of the response.
    """

    request_queue_size = 256

    def __init__(self, devnet, replica):
        replica.stop_process()
        self.routes, self.upstream_address = {}, devnet.allocate_url().removeprefix("http://")
        replica.config_path.write_text(re.sub(r'listen = ".*"', f'listen = "{self.upstream_address}"', replica.config_path.read_text()))
        super().__init__(("127.0.0.1", int(replica.url.rpartition(":")[2])), ProxyHandler)
        threading.Thread(target=self.serve_forever, daemon=True).start()
        devnet.find_leader()
        replica.start_process()
        devnet.wait_for_health()
        require(devnet.find_leader() is not replica, f"replica {replica.replica_id} is the leader after its restart")

    def handle_error(self, request, client_address):
        """Ignores the disconnections of hedged requests."""
