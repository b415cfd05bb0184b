#!/usr/bin/env python3
# Promise: O6 ("A majority of empty or corrupt disks stops the log").
# Trigger: the directories of `network create` are copied to their machines, as docs/networks.md says. Replicas 1 to 3
#   acknowledge a yank while 4 and 5 are down. Then 1 to 3 lose their disks, and the same directories are copied again.
# Expected: the replicas wait for an operator, because three data directories are empty.
# Got: each copy contains `founding`, so the empty disks count as intact although their peers hold entries. The log resumes
#   without the yank and without a warning.
# CONTROL=1 deletes `founding` from the second copies.
import shutil

import log_devnet
from log_devnet import IS_CONTROL, Publisher, run_case, wait_until
from log_replicas import append_advisory, start_replicas, stop_replicas


def check_promise(devnet):
    urls = [devnet.allocate_url() for _ in range(5)]
    options = [word for url in urls for word in ("--log", url)] + ["--scheduler", devnet.allocate_url(), "--mirror", devnet.allocate_url()]
    devnet.run_hearth("network", "create", "--origin", "example.invalid/log", "--directory", devnet.directory, *options)
    replicas = [log_devnet.Node("log", devnet.work_directory / f"log-{index}", url, replica_id=index) for index, url in enumerate(urls, 1)]
    devnet.nodes = devnet.replicas = replicas
    for replica in replicas:
        shutil.copytree(devnet.directory / replica.directory.name, replica.directory)
    start_replicas(replicas)
    devnet.wait_for_health()
    publisher = Publisher(devnet)
    append_advisory(replicas, publisher, "first")
    stop_replicas(replicas[3:])
    index = append_advisory(replicas[:3], publisher, "acknowledged")
    stop_replicas(replicas[:3])
    for replica in replicas[:3]:
        shutil.rmtree(replica.directory)
        shutil.copytree(devnet.directory / replica.directory.name, replica.directory)
        if IS_CONTROL:
            (replica.directory / "founding").unlink(missing_ok=True)
    start_replicas(replicas)
    if not wait_until(replicas[0].is_healthy, 15):
        return True, f"replica 1 waits for {replicas[0].get_status()['waiting_for']}"
    has_yank = any(b"acknowledged" in leaf for leaf in replicas[0].read_leaves())
    return has_yank, f"the log resumed by itself after three of five disks were lost; it serves acknowledged leaf {index}: {has_yank}"


run_case(check_promise)
