#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O6 (a replica with an empty disk recovers), L24 (full committed segments become archives).
# Trigger: a replica has a disk of 384 MiB. 440 MB of compressible recipes are published, after which it uses about a third of that
#   disk. It then loses its data, and starts on the same disk.
# Expected: it recovers.
# Got: it copies the whole log as uncompressed segments, because archiving starts only after the recovery. It fills the disk and exits,
#   at every start.
# CONTROL=1 gives it a disk of 1 GiB after the loss.
import shutil
import signal

import log_replicas as log
from recovery_blob_store import mount_empty_disk

DISK_SIZE, RELEASE_COUNT, PACKAGE_COUNT, SCRIPT_BYTES, START_COUNT = "384m", 22, 400, 50_000, 3


def publish_release(devnet, version):
    collection = devnet.work_directory / "large"
    (collection / "root").mkdir(parents=True, exist_ok=True)
    (collection / "root/file").write_text("1")
    (collection / "root.toml").write_text('[[package]]\nname = "root"\nversion = "1"\nimport = { path = "root" }\n')
    script = "".join(f"echo step {step:05}; " for step in range(SCRIPT_BYTES // 17))
    for index in range(PACKAGE_COUNT):
        (collection / f"{index}.toml").write_text(f'[[package]]\nname = "p{index}"\nversion = "{version}"\ncommand = {{ root = "root", script = "{script}" }}\n')
    devnet.run_hearth("publish", collection, "--channel", "staging")


def check_recovery(devnet):
    replica = log.start_log(devnet)[-1]
    replica.stop_process(signal.SIGTERM)
    log.mount_disk(replica, DISK_SIZE)
    replica.start_process()
    devnet.wait_for_health()
    for version in range(RELEASE_COUNT):
        publish_release(devnet, version)
        log.require(log.wait_until(lambda: len(list(replica.data_directory.glob("raft/*.segment"))) == 1, 60), "the replica did not archive a segment")
    log_size = devnet.find_leader().get_status()["log_size"]
    log.require(log.wait_until(lambda: replica.get_status().get("log_size", 0) >= log_size and replica.is_healthy(), 60), "the replica lags")
    used_mib = shutil.disk_usage(replica.data_directory).used >> 20
    replica.stop_process()
    log.unmount_disks([replica])
    mount_empty_disk(replica, "1g" if log.IS_CONTROL else DISK_SIZE)
    for _ in range(START_COUNT):
        replica.start_process()
        log.require(log.wait_until(lambda: replica.is_healthy() or not replica.is_running(), 120), "the replica neither recovers nor exits")
        if replica.is_running():
            return True, f"the replica, which used {used_mib} MiB, has recovered"
    return False, f"the replica used {used_mib} MiB of {DISK_SIZE}, and exits at each of {START_COUNT} starts on that disk: {replica.read_log_tail(2)[:300]}"


def check_promise(devnet):
    try:
        return check_recovery(devnet)
    finally:
        log.unmount_disks(devnet.list_nodes("log"))


log.run_case(check_promise)
