#!/usr/bin/env python3
# CI: required
# Promise: O20. A short form of republishing_lost_release_omits_sources and republishing_omits_url_sources.
# Trigger: an accepted loss keeps a release without its `path` source and its `url` source. The maintainer publishes one more
#   package, from a machine with an empty download cache.
# Expected: a majority of the replicas has both sources again.
import functools
import hashlib
import shutil
import signal
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import log_replicas as log
from recovery_blob_store import list_blob_ids, write_source_packages


def check_promise(devnet):
    first, *others = replicas = log.start_log(devnet)
    upstream = devnet.work_directory / "upstream"
    upstream.mkdir()
    (upstream / "data").write_bytes(b"content")
    server = ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(SimpleHTTPRequestHandler, directory=upstream))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    collection = write_source_packages(devnet, "local", 1, 1000)
    source = f'url = "http://127.0.0.1:{server.server_port}/data", sha256 = "{hashlib.sha256(b"content").hexdigest()}"'
    (collection / "remote.toml").write_text(f'[[package]]\nname = "remote"\nversion = "1"\nimport = {{ {source} }}\n')
    earlier_ids = set.union(*(list_blob_ids(each.data_directory) for each in replicas))
    devnet.run_hearth("publish", collection, "--channel", "staging")
    leaf_count = len(devnet.find_leader().read_leaves())
    has_release = log.wait_until(lambda: len(first.read_leaves()) >= leaf_count and len(list_blob_ids(first.data_directory) - earlier_ids) == 2, 60)
    log.require(has_release, "replica 1 lacks the release or a source")
    lost_ids = list_blob_ids(first.data_directory) - earlier_ids
    for replica in replicas:
        replica.stop_process(signal.SIGTERM)
    for replica in others:
        shutil.rmtree(replica.data_directory)
    for blob_id in lost_ids:
        (first.data_directory / "blobs" / blob_id[:2] / blob_id).unlink()
    for node in devnet.nodes:
        if node.role in ("log", "mirror"):
            node.start_process()
    log.require(log.wait_until(lambda: "an operator" in (first.get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
    devnet.accept_loss(first)
    log.require(log.wait_until(lambda: all(each.is_healthy() for each in replicas), 60), "the log does not resume")
    write_source_packages(devnet, "extra", 1, 1000)
    devnet.run_hearth("--home", devnet.work_directory / "new_home", "publish", collection, "--channel", "staging")
    holder_counts = [sum(blob_id in list_blob_ids(each.data_directory) for each in replicas) for blob_id in lost_ids]
    return min(holder_counts) > len(replicas) // 2, f"of {len(replicas)} replicas, {holder_counts} hold the lost sources"


log.run_case(check_promise)
