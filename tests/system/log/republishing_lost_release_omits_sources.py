#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O20 (after an accepted loss, publishing each collection again, unchanged, uploads the lost sources).
# Trigger: release 1 has the package `tool`, and release 2 adds `extra`. An accepted loss keeps release 1 without any source, and gives up
#   release 2. The maintainer publishes the collection again, unchanged.
# Expected: the source of `tool` is uploaded, and that package is built and installs.
# Got: `publish` uploads the sources of logged recipes only if it appends no release. `tool` is never built.
# CONTROL=1 omits release 2, so that the loss keeps the last release.
import shutil
import signal

from log_devnet import IS_CONTROL, require, run_case, send_request, wait_until


def check_promise(devnet):
    devnet.start_network()
    first, backup = devnet.replicas[0], devnet.work_directory / "backup"
    backup.mkdir()
    for node in devnet.nodes:
        if node not in devnet.replicas:
            node.stop_process(signal.SIGTERM)
    earlier_ids = {path.name for replica in devnet.replicas for path in replica.data_directory.glob("blobs/*/[!.]*")}
    devnet.publish_package("tool", source_bytes=100_000, channel="stable")
    leaves = devnet.find_leader().read_leaves()
    require(wait_until(lambda: len(first.read_leaves()) >= len(leaves), 30), "replica 1 lacks release 1")
    devnet.run_hearth("replica", "backup", backup, "--config", first.config_path)
    (source_path,) = (path for path in backup.glob("*/blobs/*/*") if path.name not in earlier_ids)
    source_path.unlink()
    if not IS_CONTROL:
        devnet.publish_package("extra", channel="stable")
    for replica in devnet.replicas:
        replica.stop_process()
        shutil.rmtree(replica.data_directory)
    devnet.run_hearth("replica", "restore", backup, "--config", first.config_path, "--accept-missing-blobs")
    for node in devnet.nodes:
        node.start_process()
    require(wait_until(lambda: "an operator" in (first.get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
    print(devnet.accept_loss(first).stdout)
    devnet.wait_for_health()
    home = ("--home", devnet.work_directory / "new_home")
    publish = devnet.run_hearth(*home, "publish", devnet.work_directory / "collection", "--channel", "stable")
    print(publish.stdout)

    def count_holders():
        return sum(send_request(f"{each.url}/blobs/{source_path.name[:2]}/{source_path.name}")[0] == 200 for each in devnet.replicas)

    devnet.run_hearth(*home, "init", "--trust-file", devnet.directory / "trust.toml", "--channel", "stable")
    is_installed = bool(wait_until(lambda: devnet.run_hearth(*home, "install", "tool", check=False).returncode == 0, 60, 2))
    return is_installed, f"publish exited 0; {count_holders()} of {len(devnet.replicas)} replicas have the source; `tool` installs within 60 s: {is_installed}"


run_case(check_promise)
