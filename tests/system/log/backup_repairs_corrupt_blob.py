#!/usr/bin/env python3
# CI: required
# Promise: O7, O9 (`fsck` exits 3 for a problem, and 0 otherwise).
# Trigger: a source is corrupt on a running replica, which is then backed up. Another replica is restored from that backup and checked.
# Expected: the replica copies the source from a peer, and the backup is complete. `fsck log` finds no problem in the restored
#   directory, but does find a corrupt source there.
# Got: `backup` fails after 90 s. `fsck log` exits 3 with "the replica has not finished recovering".
# CONTROL=1 corrupts nothing on the running replica.
import shutil

import log_replicas as log


def check_promise(devnet):
    source, restored, *_ = log.start_log(devnet)
    backup = devnet.work_directory / "backup"
    backup.mkdir()

    def find_large_blob(replica):
        return next((path for path in replica.data_directory.glob("blobs/*/[0-9a-f]*") if path.stat().st_size > 1_000_000), None)

    def check_directory():
        return devnet.run_hearth("fsck", "log", "--config", restored.config_path, check=False)

    devnet.publish_package("imported", source_bytes=1_000_000)
    blob_path = log.require(log.wait_until(lambda: find_large_blob(source), 90), "replica 1 lacks the source")
    expected_content = blob_path.read_bytes()
    if not log.IS_CONTROL:
        log.flip_bit(blob_path, 500_000)
    result = devnet.run_hearth("replica", "backup", backup, "--config", source.config_path, check=False)
    if result.returncode != 0 or blob_path.read_bytes() != expected_content:
        return False, f"the source is not repaired, and backup exits {result.returncode}: {result.stderr}"

    restored.stop_process()
    shutil.rmtree(restored.data_directory)
    devnet.run_hearth("replica", "restore", backup, "--config", restored.config_path)
    if (result := check_directory()).returncode != 0:
        return False, f"fsck exits {result.returncode} after a restore: {result.stdout}"
    log.flip_bit(find_large_blob(restored), 500_000)
    exit_status = check_directory().returncode
    restored.start_process()
    devnet.wait_for_health()
    return exit_status == 3, f"the backup is complete, and fsck exits {exit_status} for a corrupt source in the restored directory"


log.run_case(check_promise)
