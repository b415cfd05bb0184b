#!/usr/bin/env python3
# CI: skipped, a Rust test covers it
# Promise: O24, O20 (only lost sources are uploaded again).
# Trigger: as store_outage_reports_lost_source, and a client asks each replica for the source once during the outage.
# Expected: `publish` does not call the source lost.
# Got: the failed read marks the object as unreadable, so HEAD answers 404. `publish` exits 4 with "the log has lost its source".
# CONTROL=1 sends no such request.
import functools
import hashlib
import shutil
import threading
import time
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
    store.is_down = True
    urls = [f"{each.url}/blobs/{blob_id[:2]}/{blob_id}" for each in replicas for blob_id in list_stub_ids(each)]
    for url in [] if log.IS_CONTROL else urls:
        log.send_request(url)
    time.sleep(25)
    result = devnet.run_hearth("--home", devnet.work_directory / "new_home", "publish", collection, "--channel", "staging", check=False)
    return "has lost" not in result.stderr, f"publish exits {result.returncode}: {log.format_output(result)[:300]}"


log.run_case(check_promise)
