#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise: B2 (a record that is acknowledged as stored is never dropped). docs/threat-model.md trusts the replicas only "as a majority".
# Trigger: the log commits a builder's record, but the response is lost. The replicas are then restored from earlier backups, and the
#   operator accepts the loss. When the builder repeats its append, replica 1 answers with the lost response.
# Expected: the builder keeps the record until the new history has it.
# Got: the receipt's proof is still valid, so the builder deletes a record that no replica has.
# CONTROL=1 has replica 1 answer honestly.
import shutil
import threading
from http.server import ThreadingHTTPServer

from log_devnet import IS_CONTROL, require, run_case, send_request, wait_until
from log_replicas import start_replicas, stop_replicas
from replica_proxy import ProxyHandler

RECORD_SUBMISSION, SIGNATURE_BYTES = b"\x08", 64


def start_proxy(replica, handle_append):
    server = ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    server.upstream_address, server.routes = replica.url.removeprefix("http://"), {"/v1/append": handle_append}
    server.handle_error = lambda *arguments: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    replicas, restored, builder = devnet.replicas, devnet.replicas[:3], devnet.list_nodes("builder")[0]
    request_bodies, lost_response = [], None

    def handle_append(handler):
        if handler.body[4:5] != RECORD_SUBMISSION:
            return handler.forward_request()
        request_bodies.append(handler.body)
        if lost_response is None:
            return 503, b"", []
        is_first_replica = replicas[0].url.endswith(handler.server.upstream_address)
        return (200, lost_response, []) if is_first_replica and not IS_CONTROL else handler.forward_request()

    def list_outbox():
        return list(builder.data_directory.rglob("*.record"))

    def is_logged():
        return any(body[-SIGNATURE_BYTES:] in leaf for leaf in restored[0].read_leaves())

    builder.stop_process()
    overrides = ", ".join(f'"{replica.url}" = "{start_proxy(replica, handle_append)}"' for replica in replicas)
    builder.config_path.write_text(f"url_overrides = {{ {overrides} }}\n{builder.config_path.read_text()}")
    builder.start_process()
    devnet.publish_package("tool", channel="stable")
    body = require(wait_until(lambda: request_bodies, 60), "the builder sent no record")[0]
    for node in devnet.nodes:
        node.stop_process()
    require(len(list_outbox()) == 1, f"the outbox holds {list_outbox()}")
    for replica in restored:
        shutil.copytree(replica.data_directory, replica.directory / "backup")
    start_replicas(replicas)
    devnet.wait_for_health()
    status, lost_response = send_request(devnet.find_leader().url + "/v1/append", body, {"hearth-prove-receipts": "1"}, 30)
    require(status == 200 and len(lost_response) > 200, f"the append gave {status} and no proof: {lost_response}")
    stop_replicas(replicas)
    for replica in restored:
        shutil.rmtree(replica.data_directory)
        (replica.directory / "backup").rename(replica.data_directory)
    start_replicas(restored)
    devnet.accept_loss(restored[0], 4, 5)
    devnet.wait_for_health(restored)
    require(not is_logged(), "the new history has the record")
    for node in (*devnet.list_nodes("mirror"), builder):
        node.start_process()
    require(wait_until(lambda: not list_outbox(), 60), "the builder keeps its record, and the log does not take it")
    return wait_until(is_logged, 10), f"the outbox is empty, and the log of epoch {restored[0].get_status()['epoch']} has the record: {is_logged()}"


run_case(check_promise)
