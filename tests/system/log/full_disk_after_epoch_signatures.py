#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O18 (an accepted loss continues the log, and a refused one has no effect), docs/recovery.md ("Restore a disk if you can").
# Trigger: five replicas use under a third of their disks of 320 MiB, with 160 MB of compressible recipes. Three disks are lost, and the
#   operator accepts the loss. If that fails, one of the lost disks is put back, so that a majority is intact again.
# Expected: the log serves every entry, in the new epoch or in the old one.
# Got: each signer needs two uncompressed copies of the log, and the second is written only after the signatures. The command fails with
#   ENOSPC, also when it is repeated, and the promises keep the intact majority from resuming.
# CONTROL=1 does not accept the loss, and only puts the disk back.
import shutil
import signal

import log_replicas as log
from recovery_blob_store import mount_empty_disk, restart_replicas

DISK_SIZE, RELEASE_COUNT, PACKAGE_COUNT, SCRIPT_BYTES, ATTEMPT_COUNT = "320m", 8, 400, 50_000, 2


def publish_release(devnet, version):
    collection = devnet.work_directory / "large"
    (collection / "root").mkdir(parents=True, exist_ok=True)
    (collection / "root/file").write_text("1")
    (collection / "root.toml").write_text('[[package]]\nname = "root"\nversion = "1"\nimport = { path = "root" }\n')
    script = "".join(f"echo step {step:05}; " for step in range(SCRIPT_BYTES // 17))
    for index in range(PACKAGE_COUNT):
        (collection / f"{index}.toml").write_text(f'[[package]]\nname = "p{index}"\nversion = "{version}"\ncommand = {{ root = "root", script = "{script}" }}\n')
    devnet.run_hearth("publish", collection, "--channel", "staging")


def check_acceptance(devnet):
    replicas = log.start_log(devnet)
    survivor, lost = replicas[0], replicas[2:]
    restart_replicas(devnet, lambda each: log.mount_disk(each, DISK_SIZE))
    for version in range(RELEASE_COUNT):
        publish_release(devnet, version)
        has_archived = log.wait_until(lambda: all(len(list(each.data_directory.glob("raft/*.segment"))) == 1 for each in replicas), 60)
        log.require(has_archived, "a replica did not archive a segment")
    log_size = devnet.find_leader().get_status()["log_size"]
    log.require(log.wait_until(lambda: all(each.get_status().get("log_size", 0) >= log_size for each in replicas), 60), "a replica lags")
    for replica in replicas:
        replica.stop_process(signal.SIGTERM)
    used_mib = shutil.disk_usage(survivor.data_directory).used >> 20
    saved_directory = shutil.copytree(lost[0].data_directory, devnet.work_directory / "saved")
    log.unmount_disks(lost)
    for replica in lost:
        mount_empty_disk(replica, DISK_SIZE)
    log.start_replicas(replicas)
    log.require(log.wait_until(lambda: "an operator" in (survivor.get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")

    exit_statuses = []
    while not log.IS_CONTROL and len(exit_statuses) < ATTEMPT_COUNT and 0 not in exit_statuses:
        log.require(log.wait_until(lambda: all(each.get_status() for each in replicas), 30), "a replica does not listen")
        result = devnet.accept_loss(survivor, check=False)
        print(log.format_output(result))
        exit_statuses.append(result.returncode)
    if 0 not in exit_statuses:
        lost[0].stop_process()
        log.unmount_disks(lost[:1])
        mount_empty_disk(lost[0], DISK_SIZE)
        shutil.copytree(saved_directory, lost[0].data_directory, dirs_exist_ok=True)
        lost[0].start_process()
    is_serving = bool(log.wait_until(lambda: any(each.is_healthy() and each.get_status().get("log_size", 0) >= log_size for each in replicas), 60))
    return is_serving, (
        f"with {used_mib} MiB of {DISK_SIZE} used, --accept-data-loss exits {exit_statuses}; the log serves its entries: {is_serving}; "
        f"replica 1 waits for {str(survivor.get_status().get('waiting_for'))[:70]}"
    )


def check_promise(devnet):
    try:
        return check_acceptance(devnet)
    finally:
        log.unmount_disks(devnet.list_nodes("log"))


log.run_case(check_promise)
