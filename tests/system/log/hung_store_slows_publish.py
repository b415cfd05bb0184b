#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise: O24 (while the store hangs, a replica only cannot serve its offloaded blobs).
# Trigger: a network has once accepted a loss. Its 400 `url` sources are offloaded, and the `blob_store` hangs.
# Expected: `publish` of the unchanged collection ends within 10 s.
# Got: each HEAD waits for the store beyond the client's timeout of 1 s, so `publish` checks 8 sources per second.
# CONTROL=1 uses a store without latency.
import functools
import hashlib
import shutil
import threading
import time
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
    server = ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(SimpleHTTPRequestHandler, directory=upstream))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for index in range(400):
        content = f"content {index}".encode()
        (upstream / f"data{index}").write_bytes(content)
        source = f'url = "http://127.0.0.1:{server.server_port}/data{index}", sha256 = "{hashlib.sha256(content).hexdigest()}"'
        (collection / f"remote{index}.toml").write_text(f'[[package]]\nname = "remote{index}"\nversion = "1"\nimport = {{ {source} }}\n')
    devnet.run_hearth("publish", collection, "--channel", "staging")
    log.require(log.wait_until(lambda: not any(list_blob_ids(each.data_directory) for each in replicas), 60), "a replica has not offloaded the source")
    store.latency_seconds = 0 if log.IS_CONTROL else 30
    start_time = time.monotonic()
    result = devnet.run_hearth("--home", devnet.work_directory / "new_home", "publish", collection, "--channel", "staging", check=False, timeout_seconds=120)
    return result.returncode == 0 and time.monotonic() - start_time < 10, f"publish exits {result.returncode} after {time.monotonic() - start_time:.0f} s: {log.format_output(result)[:300]}"


log.run_case(check_promise)
