#!/usr/bin/env python3
# CI: required
# Promise: docs/log.md#checkpoints: until a cosigner replaces its keys, it cosigns while one of the earlier majorities runs.
# Trigger: a cosigner knows the keys from `network verifier-keys` for three replicas. A fourth replica is added, and all four run.
# Expected: the cosigner cosigns the next checkpoint.
# Got: it answers 403 for good, because the replicas sign only with majorities of the new size.
# CONTROL=1 gives the cosigner each replica's own key, as earlier releases did.
import base64
import hashlib
import struct
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from core_network import MockedNetwork
from operator_network import IS_CONTROL, exit_with, wait_for_health, wait_until
from outside_cosigner import WITNESS_ADDRESS, WITNESS_NAME, configure_cosigner, cosigns_append

WITNESS_KEY = SigningKey(bytes([7] * 32))
TYPED_KEY = b"\4" + bytes(WITNESS_KEY.verify_key)
KEY_ID = hashlib.sha256(WITNESS_NAME.encode() + b"\n" + TYPED_KEY).digest()[:4]


def has_valid_signature(text, lines, verifier_key):
    _, key_id, key = verifier_key.split("+", 2)
    for signature in (base64.b64decode(line.split(" ")[2]) for line in lines):
        try:
            if signature[:4].hex() == key_id:
                return bool(VerifyKey(base64.b64decode(key)[1:]).verify(text.encode(), signature[4:]))
        except BadSignatureError:
            pass
    return False


class Cosigner(BaseHTTPRequestHandler):
    """Accepts a note that any one of `keys` has signed. It checks the old size, and no consistency proof."""

    keys, size = (), 0

    def do_POST(self):
        proof, text, lines = self.rfile.read(int(self.headers["Content-Length"])).decode().split("\n\n")
        if not any(has_valid_signature(text + "\n", lines.splitlines(), key) for key in Cosigner.keys):
            status, body = 403, ""
        elif int(proof.split()[1]) != Cosigner.size:
            status, body = 409, f"{Cosigner.size}\n"
        else:
            Cosigner.size, now = int(text.split("\n")[1]), int(time.time())
            signature = WITNESS_KEY.sign(f"cosignature/v1\ntime {now}\n{text}\n".encode()).signature
            status, body = 200, f"— {WITNESS_NAME} {base64.b64encode(KEY_ID + struct.pack('>Q', now) + signature).decode()}\n"
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *arguments):
        pass


def add_replica(replica_id):
    name, key_files = f"log-{replica_id}", network.list_replica_key_files()
    key, cosigner_key, vrf_key = network.create_node(name).split(":")
    network.update_config(name, options=network.read_config("log-1")["options"])
    network.start_nodes(name, wait=False)
    replica = {"id": replica_id, "url": network.get_url(name), "key": key, "cosigner_key": cosigner_key, "vrf_key": vrf_key}
    network.amend_charter(lambda charter: charter["replicas"].append(replica), key_files)
    network.replicas.append(name)
    if not wait_until(lambda: replica_id in network.fetch_replica_status("log-1").get("voter_ids", []), 60) or not wait_for_health(network, network.replicas):
        raise RuntimeError(f"replica {replica_id} did not become a voter")


network = MockedNetwork(has_mirror=False)
own_keys = [network.fetch_replica_status(name)["verifier_key"] for name in network.replicas]
Cosigner.keys = own_keys if IS_CONTROL else network.run_json("network", "verifier-keys")
threading.Thread(target=HTTPServer(("127.0.0.1", int(WITNESS_ADDRESS.split(":")[1])), Cosigner).serve_forever, daemon=True).start()
configure_cosigner(network, f"{WITNESS_NAME}+{KEY_ID.hex()}+{base64.b64encode(TYPED_KEY).decode()}")
if not cosigns_append(network):
    raise RuntimeError("no cosignature before the change")
add_replica(4)
is_cosigned = cosigns_append(network)
exit_with(int(not is_cosigned), f"with all earlier majorities running, the cosigner cosigns within 30 s of a fourth replica's addition: {is_cosigned}")
