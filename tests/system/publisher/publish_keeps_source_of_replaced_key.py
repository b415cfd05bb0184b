#!/usr/bin/env python3
# CI: required
"""Promises: U1 (a source has the recipe's `sha256`), O3, and "replaced publisher keys never count again" in docs/threat-model.md.
Trigger: the holder of a stolen publisher key releases `tool` with the recipe's `sha256` in its metadata and other bytes as its source.
The key is rotated. The publisher publishes the whole, correct collection with the new key, on a machine with an empty download cache.
Expected: `publish` downloads the URL, and clients install the bytes that have that `sha256`.
Seen: the new key signs the substituted source, and clients install it.
Cause: hearth/src/collection.rs, load_next_release, no longer requires a current publisher's signature before
CollectionDraft::apply_release takes the blob ids of downloads from the latest release.
CONTROL=1 leaves the true `sha256` of the substituted bytes in the stolen key's release.
"""
import hashlib
import threading
from http.server import HTTPServer, SimpleHTTPRequestHandler
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result, wait_until

network = Network()
server = HTTPServer(("127.0.0.1", 0), SimpleHTTPRequestHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()


def serve_source(content):
    """Serves `content` at the source's URL. Returns the package that imports it, and its SHA-256."""
    Path("source.txt").write_bytes(content)
    digest = hashlib.sha256(content).hexdigest()
    source = {"url": f"http://127.0.0.1:{server.server_port}/source.txt", "sha256": digest}
    return {"name": "tool", "version": "1", "import": source}, digest


substituted_package, substituted_digest = serve_source(b"substituted")
network.publish([substituted_package])
package, digest = serve_source(b"original")
if not IS_CONTROL:
    # The download cache hashes a file once, so renaming its entries gives the substituted bytes the original's digest.
    for path in list(Path("homes").glob(f"**/downloads/{substituted_digest}*")):
        path.rename(path.with_name(path.name.replace(substituted_digest, digest)))
    network.publish([package])

key = network.generate_key("rotated.key")
for channel in ("stable", "staging"):
    network.amend_charter(lambda charter, channel=channel: charter["channels"].update({channel: [key]}), ["network/keys/publisher.key"])
result = network.publish([package, create_package("added")], "--key-file", "rotated.key", home="publisher2", check=False)
if result.returncode:
    exit_with(0 if result.returncode == 3 else 2, f"publish with the new key: {summarize_result(result)}")
network.init_client("client")
if not wait_until(lambda: network.run("install", "tool", "added", home="client", check=False).returncode == 0):
    raise RuntimeError(summarize_result(network.run("install", "tool", "added", home="client", check=False)))
contents = {path.read_bytes() for path in Path("homes/client").rglob("*") if path.is_file()} & {b"original", b"substituted"}
if not contents:
    raise RuntimeError("the client's store has neither content")
exit_with(int(b"substituted" in contents), f"after a whole publication with the new key, the client installed {sorted(contents)}")
