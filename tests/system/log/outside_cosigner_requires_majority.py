#!/usr/bin/env python3
# CI: required
# Promise: docs/log.md#checkpoints: a minority cannot make an outside cosigner sign, and docs/upgrades.md.
# Trigger: a cosigner knows each replica's own key, while three replicas (of a58d3112, if HEARTH_A58D3112 is set) are upgraded one at a time. It then keeps its
#   state, and gets the keys of the majorities instead. The key of `log-3` alone signs a fork. Then each replica is down in turn, and one
#   is replaced without a change at the cosigner.
# Expected: the cosigner refuses the fork, and cosigns the log at every step.
# CONTROL=1 sends no fork.
import base64
import hashlib
import os
import struct
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

import operator_network
from core_network import MockedNetwork
from operator_network import HEARTH, IS_CONTROL, exit_with, wait_for_health
from outside_cosigner import WITNESS_ADDRESS, WITNESS_NAME, configure_cosigner, cosigns_append, submit_fork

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


def check_cosignature(step):
    if not cosigns_append(network):
        exit_with(1, f"no cosignature {step}")


operator_network.HEARTH = os.environ.get("HEARTH_A58D3112", HEARTH)
network = MockedNetwork(has_mirror=False)
names = list(network.replicas)
Cosigner.keys = [network.fetch_replica_status(name)["verifier_key"] for name in names]
threading.Thread(target=HTTPServer(("127.0.0.1", int(WITNESS_ADDRESS.split(":")[1])), Cosigner).serve_forever, daemon=True).start()
configure_cosigner(network, f"{WITNESS_NAME}+{KEY_ID.hex()}+{base64.b64encode(TYPED_KEY).decode()}")
network.binary = HEARTH
for name in names:
    check_cosignature(f"before the upgrade of {name}")
    network.stop_nodes(name)
    network.start_nodes(name)
    wait_for_health(network, names)

Cosigner.keys = network.run_json("network", "verifier-keys")
if not IS_CONTROL and submit_fork(network, "log-3", Cosigner.size) != 403:
    exit_with(1, "the cosigner accepts the signature of one replica")
check_cosignature("with the keys of the majorities")
for name in names:
    network.stop_nodes(name)
    check_cosignature(f"while {name} is down")
    network.start_nodes(name)
    wait_for_health(network, names)
network.replace_replica(3, 4)
network.replicas = ["log-1", "log-2"]
check_cosignature("after a replacement")
exit_with(0, "the cosigner refused the fork, and cosigned the log at every step")
