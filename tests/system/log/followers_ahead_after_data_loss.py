#!/usr/bin/env python3
# Promise: O7 and docs/recovery.md (--accept-data-loss resumes the network; only "clients that saw them report an
#   inconsistent log"), B4, S14 and M8 (/health shows a node that cannot follow the log).
# Trigger: a release is acknowledged by replicas 1 to 3 only, which then lose their disks. The operator runs
#   `declare-lost --accept-data-loss`, and restarts every scheduler, mirror and builder. A new package is published.
# Expected: a new client installs it, or else the nodes whose state is ahead of the log report that by /health or exit.
# Got: the scheduler and the mirrors wait for an index past the end of the log, skip the new entries and stay healthy.
# CONTROL=1 keeps replicas 4 and 5 up during the first release, so that no entry is lost.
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
    require(wait_until(lambda: all(send_request(mirror.url + "/health")[0] for mirror in devnet.list_nodes("mirror")), 30), "a mirror does not listen")
    devnet.accept_loss(replicas[0])
    devnet.wait_for_health()
    os.environ["HEARTH_HOME"] = str(devnet.work_directory / "new_home")
    devnet.run_hearth("init", "--trust-file", devnet.directory / "trust.toml", "--channel", "stable")
    publish = devnet.publish_package("after", "--wait", "--timeout", 45, channel="stable", check=False)
    install = devnet.run_hearth("install", "after", check=False)
    print(publish.stderr, install.stderr, send_request(devnet.list_nodes("mirror")[0].url + "/health"))
    health = [node.is_healthy() for node in devnet.list_nodes("scheduler") + devnet.list_nodes("mirror")]
    return install.returncode == 0 or not any(health), (
        f"publish --wait exits {publish.returncode}, install exits {install.returncode}, health of the scheduler and the mirrors: {health}"
    )


run_case(check_promise)
