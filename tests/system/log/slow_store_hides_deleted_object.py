#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O20 (publishing again uploads lost sources).
# Trigger: a network has once accepted a loss. The object of a `url` source is deleted from the shared `blob_store`, which answers in 600 ms.
#   The maintainer publishes the unchanged collection before any replica has read that object.
# Expected: `publish` uploads the source again, or fails.
# Got: HEAD needs two requests to the store, and the client waits 1 s. `publish` exits 0, and no replica has the source.
# CONTROL=1 deletes no object.
import functools
import hashlib
import shutil
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import log_replicas as log
from recovery_blob_store import list_blob_ids, list_stub_ids, restart_replicas, set_blob_store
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
    earlier_ids = list_blob_ids(first.data_directory)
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
    (blob_id,) = list_stub_ids(first) - earlier_ids
    if not log.IS_CONTROL:
        store.objects = {path: content for path, content in store.objects.items() if blob_id not in path}
    store.latency_seconds = 0.6
    result = devnet.run_hearth("--home", devnet.work_directory / "new_home", "publish", collection, "--channel", "staging", check=False)
    is_served = bool(log.wait_until(lambda: any(log.send_request(f"{each.url}/blobs/{blob_id[:2]}/{blob_id}")[0] == 200 for each in replicas), 15, 1))
    return is_served or result.returncode != 0, f"publish exits {result.returncode}, and a replica serves the source: {is_served}"


log.run_case(check_promise)
