#!/usr/bin/env python3
# CI: skipped, it is an open bug
"""Promises M7 and M9: an evicted output returns on request, and uploads survive stalled vouchers.

Trigger: an output is evicted, and no builder holds it. One operator tells every mirror once a second that its upload is queued, and
sends no byte of it.
Expected: the output is rebuilt within 150 s of a request.
Seen: the mirrors wait for that upload, and do not list the output as lost.
CONTROL=1 announces no upload.
"""

import tomllib

from core_network import fetch_network_id, read_key_file
from package_devnet import *

OUTPUT_BYTES, TIMEOUT_SECONDS = 2_000_000, 150


def create_upload_headers(network, blob, stored_size):
    config_path = Path(network.get_config_path("builder-0"))
    key = read_key_file(config_path.parent / tomllib.loads(config_path.read_text())["key_file"])
    signature = key.sign(b"hearth/blob-upload\0\1" + fetch_network_id(network.urls["log-0"]) + blob).signature
    return {
        "hearth-authorization": (b"\1" + blob + bytes(key.verify_key) + signature).hex(),
        "hearth-chunk": (bytes(32) + struct.pack("<QBQQ", stored_size, 0, 0, 0)).hex(),
    }


def announce_uploads(urls, headers):
    for url in urls:
        OPENER.open(urllib.request.Request(url, b"", headers, method="PATCH"), timeout=30).close()


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    network.restart_nodes(mirrors, max_bound_bytes=OUTPUT_BYTES * 3 // 2)
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    network.wait_for_health(mirrors)
    network.publish_release(format_synthetic_package("library", "1", OUTPUT_BYTES))
    home = network.create_home()
    network.run_hearth("--home", home, "install", "library", must_succeed=True)
    report = json.loads(network.run_hearth("--json", "hash", os.path.realpath(f"{home}/data/profiles/default/current/pkg/library"), must_succeed=True).stdout)
    blob_id = report["id"]
    stored_size = os.path.getsize(network.get_blob_path(require(network.list_holders(blob_id), f"no mirror has blob {blob_id}")[0], blob_id))
    headers = create_upload_headers(network, bytes.fromhex(blob_id) + struct.pack("<Q", report["size"]), stored_size)
    network.publish_release(format_synthetic_package("library", "2", OUTPUT_BYTES))
    require(wait_until(lambda: not network.list_holders(blob_id), 60), "version 1 was not evicted")
    urls, start_time = [f"{network.urls[name]}/blobs/{blob_id[:2]}/{blob_id}" for name in mirrors], time.monotonic()

    def request_output():
        announce_uploads([] if IS_CONTROL else urls, headers)
        return send_request(urls[0])[0] == 200

    is_restored = wait_until(request_output, TIMEOUT_SECONDS, 1)
    return is_restored, f"restored after {time.monotonic() - start_time:.0f} s: {is_restored}"


run_case(check_case)
