#!/usr/bin/env python3
# CI: required
# Promise: O7, B3, V12.
# Trigger: a client installs a package with a source. Every replica then loses its disk, and the founders are redeployed with their
#   markers. The curator signs the proposed epoch in a file.
# Expected: the replicas found no second log. The epoch has every entry and source of the mirrors, and the same client, schedulers
#   and mirrors continue without a reset.
# CONTROL=1 loses no disk.
import os
import shutil
import signal

import log_replicas as log


def resume_from_mirrors(devnet):
    """Returns a description of what went wrong, or None."""
    first = devnet.replicas[0]
    for replica in devnet.replicas:
        shutil.rmtree(replica.data_directory)
        log.restore_founding_marker(replica)
    log.start_replicas(devnet.replicas)
    if not log.wait_until(lambda: "an operator" in (first.get_status().get("waiting_for") or ""), 30):
        return f"the redeployed founders do not wait for an operator: {first.get_status()}"
    proposal = devnet.work_directory / "epoch.json"
    devnet.run_hearth("replica", "declare-lost", "--accept-data-loss", "--output", proposal, "--data-directory", first.data_directory)
    start_arguments = ("replica", "start-epoch", proposal, "--data-directory", first.data_directory)
    if devnet.run_hearth(*start_arguments, check=False).returncode == 0:
        return "an epoch started without a curator's signature"
    print(devnet.run_hearth("proposal", "sign", proposal, "--key", devnet.directory / "keys/curator.key").stdout)
    devnet.run_hearth(*start_arguments)
    return None


def count_blobs(replica):
    return sum(path.is_file() for path in (replica.data_directory / "blobs").rglob("*"))


def check_promise(devnet):
    del os.environ["HEARTH_CURATOR_KEY_FILE"]
    devnet.start_network("--operators", 4)
    devnet.publish_package("before", "--wait", "--timeout", 90, source_bytes=100_000, channel="stable")
    devnet.run_hearth("install", "before")
    leader = devnet.find_leader()

    def read_mirrored_leaves():
        leaves = leader.read_leaves()
        sizes = [log.send_request(mirror.url + "/v1/evidence-size")[1] for mirror in devnet.list_nodes("mirror")]
        return leaves if all(size.strip() == str(len(leaves)).encode() for size in sizes) else None

    for builder in devnet.list_nodes("builder"):
        builder.stop_process(signal.SIGTERM)
    expected_leaves, expected_blob_count = log.require(log.wait_until(read_mirrored_leaves, 30), "the mirrors lag"), count_blobs(leader)
    log.stop_replicas(devnet.replicas)
    if log.IS_CONTROL:
        log.start_replicas(devnet.replicas)
    elif failure := resume_from_mirrors(devnet):
        return False, failure
    devnet.wait_for_health()
    has_leaves = all(replica.read_leaves()[: len(expected_leaves)] == expected_leaves for replica in devnet.replicas)
    has_blobs = bool(log.wait_until(lambda: all(count_blobs(replica) >= expected_blob_count > 0 for replica in devnet.replicas), 30))
    for builder in devnet.list_nodes("builder"):
        builder.start_process()
    results = [devnet.publish_package("after", "--wait", "--timeout", 90, channel="stable", check=False)]
    results += [devnet.run_hearth(*arguments, check=False) for arguments in (("install", "after"), ("audit", "--log"))]
    exit_statuses = [result.returncode for result in results]
    print(*(result.stderr for result in results))
    return has_leaves and has_blobs and not any(exit_statuses), (
        f"the replicas hold every leaf: {has_leaves}, and every source: {has_blobs}; publish, install and audit exit {exit_statuses}"
    )


log.run_case(check_promise)
