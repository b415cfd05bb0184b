#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O24 (the log works while the store is down), O20 (only lost sources are uploaded again).
# Trigger: a network has once accepted a loss, which lost no source. A `url` source is in the shared `blob_store`, and its URL is gone.
#   The store answers 503. The maintainer publishes the unchanged collection from a machine without the download.
# Expected: `publish` exits 0, or at least does not call the source lost.
# Got: a replica answers HEAD with 404 when its store is down. `publish` exits 4 with "the log has lost its source".
# CONTROL=1 leaves the store up.
import functools
import hashlib
import shutil
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import log_replicas as log
from recovery_blob_store import list_blob_ids, restart_replicas, set_blob_store
from recovery_s3_server import start_s3_server


def check_promise(devnet):
    store = start_s3_server()
    first, *others = replicas = log.start_log(devnet)
    log.stop_replicas(replicas)
    for replica in others:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(replicas)
    log.require(log.wait_until(lambda: "an operator" in (first.get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
    devnet.accept_loss(first)
    devnet.wait_for_health()
    restart_replicas(devnet, lambda each: set_blob_store(each, "s3://hearth/store", 0))
    upstream, collection = devnet.work_directory / "upstream", devnet.work_directory / "collection"
    upstream.mkdir()
    collection.mkdir()
    (upstream / "data").write_bytes(b"content")
    server = ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(SimpleHTTPRequestHandler, directory=upstream))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    source = f'url = "http://127.0.0.1:{server.server_port}/data", sha256 = "{hashlib.sha256(b"content").hexdigest()}"'
    (collection / "remote.toml").write_text(f'[[package]]\nname = "remote"\nversion = "1"\nimport = {{ {source} }}\n')
    devnet.run_hearth("publish", collection, "--channel", "staging")
    log.require(log.wait_until(lambda: not any(list_blob_ids(each.data_directory) for each in replicas), 60), "a replica has not offloaded the source")
    (upstream / "data").unlink()
    store.is_down = not log.IS_CONTROL
    result = devnet.run_hearth("--home", devnet.work_directory / "new_home", "publish", collection, "--channel", "staging", check=False)
    return "has lost" not in result.stderr, f"publish exits {result.returncode}: {log.format_output(result)[:300]}"


log.run_case(check_promise)
