#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise: O23; history.md: "a recovery or an upload that lacks space moves such blobs at once".
# Trigger: a new network's replicas have disks of 64 MiB and a `blob_store`. Its first release has 90 MiB of sources.
# Expected: `publish` exits 0.
# Got: the `Rules` leaf waits for the first entry, which waits for its sources. No blob moves, and every attempt gets 507.
# CONTROL=1 publishes a package without a source first.
import log_replicas as log
from recovery_blob_store import create_directory_store, list_stub_ids, restart_replicas, write_source_packages


def check_publication(devnet):
    replicas = log.start_grown_log(devnet, 3)
    devnet.run_hearth("init", "--trust-file", devnet.directory / "trust.toml", "--channel", "stable")

    def configure_replica(replica):
        log.mount_disk(replica, "64m")
        create_directory_store(devnet, replica, 4 << 20)

    restart_replicas(devnet, configure_replica)
    if log.IS_CONTROL:
        devnet.publish_package("first", channel="stable")
    result = devnet.run_hearth("publish", write_source_packages(devnet, "package", 30, 3 << 20), "--channel", "stable", check=False)
    return result.returncode == 0, f"publish exits {result.returncode} with {len(list_stub_ids(replicas[0]))} stubs: {log.format_output(result)[:300]}"


def check_promise(devnet):
    try:
        return check_publication(devnet)
    finally:
        log.unmount_disks(devnet.list_nodes("log"))


log.run_case(check_promise)
