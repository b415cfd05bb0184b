#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O22, O24 (a restore has every blob; an unmounted store is down, and blobs then stay on the disk).
# Trigger: all disks are lost. The operator restores one replica before the volume of its `blob_store` is mounted, mounts it, starts the
#   replicas and accepts the loss. The volume has the oldest sources, and the backup has all.
# Expected: the log serves every source.
# Got: `restore` exits 0, and has moved sources into the bare mount point. The volume hides them, and the replica drops their stubs.
# CONTROL=1 mounts the volume before the restore.
import shutil
import subprocess

import log_replicas as log
from recovery_blob_store import create_directory_store, list_blob_ids, list_stub_ids, write_source_packages

PACKAGE_COUNT, SOURCE_BYTES = 20, 100_000


def check_promise(devnet):
    replicas, backup, volume = log.start_log(devnet), devnet.work_directory / "backup", devnet.work_directory / "volume"
    replica = replicas[0]
    replica.stop_process()
    store = create_directory_store(devnet, replica, PACKAGE_COUNT * SOURCE_BYTES // 2)
    volume.mkdir()
    backup.mkdir()

    def mount_volume():
        subprocess.run(["mount", "--bind", volume, store], check=True)

    mount_volume()
    try:
        replica.start_process()
        devnet.wait_for_health()
        devnet.run_hearth("publish", write_source_packages(devnet, "package", PACKAGE_COUNT, SOURCE_BYTES), "--channel", "staging")
        log.require(log.wait_until(lambda: len(list_stub_ids(replica)) >= PACKAGE_COUNT // 2, 60), "the replica has not offloaded its sources")
        devnet.run_hearth("replica", "backup", backup, "--config", replica.config_path)
        expected_ids = list_blob_ids(backup, "*/blobs/*/*")
        log.stop_replicas(replicas)
        for each in replicas:
            shutil.rmtree(each.data_directory)
        if not log.IS_CONTROL:
            subprocess.run(["umount", store], check=True)
        result = devnet.run_hearth("replica", "restore", backup, "--config", replica.config_path)
        if not log.IS_CONTROL:
            mount_volume()
        log.start_replicas(replicas)
        log.require(log.wait_until(lambda: "an operator" in (replica.get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
        print(log.format_output(devnet.accept_loss(replica)))
        devnet.wait_for_health()

        def count_missing():
            return sum(all(log.send_request(f"{each.url}/blobs/{name[:2]}/{name}")[0] != 200 for each in replicas) for name in expected_ids)

        is_complete = log.wait_until(lambda: count_missing() == 0, 15, 1)
        return is_complete, f"no replica serves {count_missing()} of {len(expected_ids)} sources; restore said: {log.format_output(result)[:120]}"
    finally:
        subprocess.run(["umount", "--lazy", store], check=False)


log.run_case(check_promise)
