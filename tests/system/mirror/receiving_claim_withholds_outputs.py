#!/usr/bin/env python3
"""Promises: M9 (uploads survive a mirror that does not serve), M5, M6, M8. docs/threat-model.md trusts a mirror for nothing.
Trigger: one mirror of three confirms uploads without storing them, and answers POST /v1/blob-states with "receiving".
Expected: the other mirrors list those outputs as missing, the builders upload them there, and every package installs within 90 s.
Seen: about a third of the accepted outputs stay on no mirror, and the two honest mirrors answer /health with 200.
Cause: crates/hearth-mirror/src/repair/queue.rs, `record_failure`. One peer's `Failure::Receiving` clears the listing for builders
  and the report of a loss for `RECEIVING_TIMEOUT`, an hour, however small the blob is.
CONTROL=1 still discards the uploads, and leaves /v1/blob-states unchanged.
"""

import struct

from log_devnet import IS_CONTROL, run_case
from propagation_checks import list_health_statuses
from replica_proxy import ReplicaProxy

PACKAGE_COUNT = 30


class BlobRoutes(dict):
    """Maps every path below /blobs/ to `discard_upload`."""

    def get(self, path, default):
        return discard_upload if path.startswith("/blobs/") else super().get(path, default)


def discard_upload(handler):
    return (200, b"", []) if handler.command == "PUT" else handler.forward_request()


def claim_receiving(handler):
    (id_count,) = struct.unpack_from("<I", handler.body)
    return 200, handler.body[:4] + b"\1" * id_count, []


def count_blobs(mirror):
    return len(list(mirror.data_directory.glob("blobs/*/*")))


def check_promise(devnet):
    devnet.start_network()
    mirrors = devnet.list_nodes("mirror")
    proxy = ReplicaProxy(devnet, mirrors[2])
    devnet.wait_for_health(mirrors)
    proxy.routes = BlobRoutes({} if IS_CONTROL else {"/v1/blob-states": claim_receiving})
    collection, initial_count = devnet.work_directory / "collection", count_blobs(mirrors[0])
    names = [f"package-{index}" for index in range(PACKAGE_COUNT)]
    collection.mkdir()
    recipe = '[[package]]\nname = "{}"\nversion = "1"\nsynthetic = {{ cpu_ms = 0, output_bytes = 100 }}\n'
    (collection / "packages.toml").write_text("".join(map(recipe.format, names)))
    publish = devnet.run_hearth("publish", collection, "--channel", "stable", "--wait", "--timeout", 60, check=False)
    install = devnet.run_hearth("install", *names, check=False, timeout_seconds=30)
    print(publish.stdout, publish.stderr, install.stderr)
    return install.returncode == 0, (
        f"publish --wait exits {publish.returncode} and install {install.returncode}; an honest mirror holds "
        f"{count_blobs(mirrors[0]) - initial_count} of {PACKAGE_COUNT} outputs; /health is {list_health_statuses(devnet, 'mirror')}"
    )


run_case(check_promise)
