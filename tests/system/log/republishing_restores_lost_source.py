#!/usr/bin/env python3
# CI: required
# Promise: docs/recovery.md, on the sources that no replica or mirror has.
# Trigger: an accepted loss keeps a release and no copy of its source. The maintainer publishes the same collection again.
# Expected: the source is uploaded, and the package is built and installs.
# CONTROL=1 keeps the source.
import shutil
import signal

from log_devnet import IS_CONTROL, require, run_case, wait_until


def check_promise(devnet):
    devnet.start_network()
    first = devnet.replicas[0]
    followers = [node for node in devnet.nodes if node not in devnet.replicas]
    for node in followers:
        node.stop_process(signal.SIGTERM)
    devnet.publish_package("tool", source_bytes=100_000, channel="stable")
    leaves = devnet.find_leader().read_leaves()
    require(wait_until(lambda: len(first.read_leaves()) >= len(leaves), 30), "replica 1 lacks the release")
    for replica in devnet.replicas:
        replica.stop_process(signal.SIGTERM)
    for replica in devnet.replicas[1:]:
        shutil.rmtree(replica.data_directory)
    if not IS_CONTROL:
        shutil.rmtree(first.data_directory / "blobs")
    for node in devnet.nodes:
        node.start_process()
    require(wait_until(lambda: "an operator" in (first.get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
    devnet.accept_loss(first, *(f"--without-mirror={mirror.url}" for mirror in devnet.list_nodes("mirror")))
    devnet.wait_for_health()
    publish = devnet.run_hearth("publish", devnet.work_directory / "collection", "--channel", "stable", "--wait", "--timeout", 90, check=False)
    install = devnet.run_hearth("install", "tool", check=False)
    print(publish.stderr, install.stderr)
    return publish.returncode == install.returncode == 0, f"publish --wait exits {publish.returncode}, install exits {install.returncode}"


run_case(check_promise)
