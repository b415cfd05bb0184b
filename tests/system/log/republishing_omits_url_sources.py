#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O20 (after an accepted loss, publishing each collection again, unchanged, uploads the lost sources).
# Trigger: an accepted loss keeps the last release and no copy of a `url` source. The maintainer publishes the collection again, unchanged,
#   from a machine without that download in its cache. The URL still serves the file.
# Expected: the source is downloaded and uploaded, and the package is built and installs.
# Got: `publish` downloads nothing for a recipe that equals the released one, skips its upload, and exits 0. The package is never built.
# CONTROL=1 publishes from the machine that has the download.
import functools
import hashlib
import os
import shutil
import signal
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

from log_devnet import IS_CONTROL, require, run_case, send_request, wait_until


def write_collection(devnet):
    upstream, collection, content = devnet.work_directory / "upstream", devnet.work_directory / "collection", os.urandom(100_000)
    upstream.mkdir()
    collection.mkdir()
    (upstream / "data").write_bytes(content)
    server = ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(SimpleHTTPRequestHandler, directory=upstream))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    source = f'url = "http://127.0.0.1:{server.server_port}/data", sha256 = "{hashlib.sha256(content).hexdigest()}"'
    (collection / "tool.toml").write_text(f'[[package]]\nname = "tool"\nversion = "1"\nimport = {{ {source} }}\n')
    return collection


def check_promise(devnet):
    devnet.start_network()
    first, collection = devnet.replicas[0], write_collection(devnet)
    for node in devnet.nodes:
        if node not in devnet.replicas:
            node.stop_process(signal.SIGTERM)
    earlier_ids = {path.name for replica in devnet.replicas for path in replica.data_directory.glob("blobs/*/[!.]*")}
    devnet.run_hearth("publish", collection, "--channel", "stable")
    leaves = devnet.find_leader().read_leaves()
    require(wait_until(lambda: len(first.read_leaves()) >= len(leaves), 30), "replica 1 lacks the release")
    source_paths = wait_until(lambda: [path for path in first.data_directory.glob("blobs/*/[!.]*") if path.name not in earlier_ids], 60)
    (source_path,) = require(source_paths, "replica 1 lacks the source")
    for replica in devnet.replicas:
        replica.stop_process(signal.SIGTERM)
    for replica in devnet.replicas[1:]:
        shutil.rmtree(replica.data_directory)
    source_path.unlink()
    for node in devnet.nodes:
        node.start_process()
    require(wait_until(lambda: "an operator" in (first.get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
    print(devnet.accept_loss(first).stdout)
    devnet.wait_for_health()
    home = () if IS_CONTROL else ("--home", devnet.work_directory / "new_home")
    print(devnet.run_hearth(*home, "publish", collection, "--channel", "stable").stdout)
    is_installed = bool(wait_until(lambda: devnet.run_hearth("install", "tool", check=False).returncode == 0, 60, 2))
    holder_count = sum(send_request(f"{each.url}/blobs/{source_path.name[:2]}/{source_path.name}")[0] == 200 for each in devnet.replicas)
    return is_installed, f"publish exited 0; {holder_count} of {len(devnet.replicas)} replicas have the source; `tool` installs within 60 s: {is_installed}"


run_case(check_promise)
