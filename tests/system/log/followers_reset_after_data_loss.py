#!/usr/bin/env python3
# Promise: O7; the reset of schedulers and mirrors in docs/recovery.md.
# Trigger: as in ../log/followers_ahead_after_data_loss.py, but without the mirrors. Each node whose /health names the loss is then reset.
# Expected: every scheduler and mirror names it, and afterwards a new package installs.
# Got: none names it.
# CONTROL=1 loses no entry, and resets no node.
import os
import shutil
import signal
import time

from log_devnet import IS_CONTROL, require, run_case, send_request, wait_until


def check_promise(devnet):
    devnet.start_network()
    replicas = devnet.replicas
    for replica in [] if IS_CONTROL else replicas[3:]:
        replica.stop_process()
    for name in ("lost1", "lost2"):
        devnet.publish_package(name, "--wait", "--timeout", 60, channel="stable")
    time.sleep(2)
    for node in devnet.nodes[::-1]:
        node.stop_process(signal.SIGTERM)
    for replica in replicas[:3]:
        shutil.rmtree(replica.data_directory)
    for node in devnet.nodes:
        node.start_process()
    require(wait_until(lambda: "an operator" in (replicas[0].get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
    devnet.accept_loss(replicas[0], *(f"--without-mirror={mirror.url}" for mirror in devnet.list_nodes("mirror")))
    devnet.wait_for_health()
    followers = devnet.list_nodes("scheduler") + devnet.list_nodes("mirror")
    for node in [] if IS_CONTROL else followers:
        if not wait_until(lambda url=node.url: b"the log lacks entries" in send_request(url + "/health")[1], 45):
            return False, f"/health of a {node.role}: {send_request(node.url + '/health')}"
        node.stop_process(signal.SIGTERM)
        (node.data_directory / "state.redb").unlink()
        if node.role == "mirror":
            (node.data_directory / "blobs.redb").unlink()
            (node.data_directory / "evidence").rename(node.directory / "abandoned-evidence")
        node.start_process()
    os.environ["HEARTH_HOME"] = str(devnet.work_directory / "new_home")
    devnet.run_hearth("init", "--trust-file", devnet.directory / "trust.toml", "--channel", "stable")
    publish = devnet.publish_package("after", "--wait", "--timeout", 60, channel="stable", check=False)
    install = devnet.run_hearth("install", "after", check=False)
    print(publish.stderr, install.stderr)
    return publish.returncode == install.returncode == 0, f"publish --wait exits {publish.returncode}, install exits {install.returncode}"


run_case(check_promise)
