"""A C2SP `tlog-witness` server that checks only a note's signature and its old size."""

import base64
import hashlib
import struct
import time
from http.server import BaseHTTPRequestHandler

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

COSIGNER_NAME, COSIGNER_KEY = "witness.example.org/hearth", SigningKey(bytes([7] * 32))
TYPED_KEY = b"\4" + bytes(COSIGNER_KEY.verify_key)
KEY_ID = hashlib.sha256(COSIGNER_NAME.encode() + b"\n" + TYPED_KEY).digest()[:4]
VERIFIER_KEY = f"{COSIGNER_NAME}+{KEY_ID.hex()}+{base64.b64encode(TYPED_KEY).decode()}"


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
            signature = COSIGNER_KEY.sign(f"cosignature/v1\ntime {now}\n{text}\n".encode()).signature
            status, body = 200, f"— {COSIGNER_NAME} {base64.b64encode(KEY_ID + struct.pack('>Q', now) + signature).decode()}\n"
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *arguments):
        pass
