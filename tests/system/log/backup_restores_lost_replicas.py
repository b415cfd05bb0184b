#!/usr/bin/env python3
# CI: required
# Promise: L1, O7.
# Trigger: a running replica is backed up to a directory twice. One replica is restored from that. Every replica is then restored, no
#   mirror runs, and the loss is accepted. A backup of the new epoch is restored too.
# Expected: a damaged backup and a directory with a log are refused. One restored replica recovers by itself. A restored majority
#   waits for an operator, and then serves every entry that was acknowledged before the backup.
import json
import shutil

import log_replicas as log


def check_promise(devnet):
    replicas = log.start_log(devnet)
    first, second = replicas[:2]
    publisher, backup = log.Publisher(devnet), devnet.work_directory / "backup"
    backup.mkdir()

    def create_backup():
        return json.loads(devnet.run_hearth("--json", "replica", "backup", backup, "--config", first.config_path).stdout)

    def restore_backup(replica):
        replica.stop_process()
        shutil.rmtree(replica.data_directory, ignore_errors=True)
        return devnet.run_hearth("replica", "restore", backup, "--config", replica.config_path, check=False)

    def list_blobs(replica):
        return {path.name for path in replica.data_directory.glob("blobs/*/*")}

    devnet.publish_package("first", source_bytes=100_000)
    create_backup()
    devnet.publish_package("second", source_bytes=20 << 20)
    log.append_advisory(replicas, publisher, "before-the-backup")
    leader = devnet.find_leader()
    expected_leaves, expected_blobs = leader.read_leaves(), set.union(*map(list_blobs, replicas))
    log.require(log.wait_until(lambda: list_blobs(first) == expected_blobs and first.read_leaves() == expected_leaves, 90), "replica 1 lags")
    report = create_backup()
    if (report["copied_count"], report["omitted_entry_count"]) != (2, 0):
        return False, f"the second backup copied more than one archive and one blob, or omitted an entry: {report}"
    lost_index = log.append_advisory(replicas, publisher, "after-the-backup")

    second.stop_process()
    if devnet.run_hearth("replica", "restore", backup, "--config", second.config_path, check=False).returncode == 0:
        return False, "a restore replaced a log"
    for pattern in ("*/archives/*", "*/blobs/*/*"):
        paths = list(backup.glob(pattern))
        for path in paths:
            log.flip_bit(path, path.stat().st_size // 2)
        if restore_backup(second).returncode == 0 or (second.data_directory / "raft").exists():
            return False, f"a backup with damage in {pattern} was restored"
        for path in paths:
            log.flip_bit(path, path.stat().st_size // 2)
    log.require(restore_backup(second).returncode == 0, "the restore failed")
    second.start_process()
    devnet.wait_for_health()
    if len(second.read_leaves()) <= lost_index:
        return False, "one restored replica did not copy the later entries"

    for replica in replicas:
        log.require(restore_backup(replica).returncode == 0, "the restore failed")
    log.start_replicas(replicas)
    if not log.wait_until(lambda: "an operator" in (first.get_status().get("waiting_for") or ""), 30):
        return False, f"a restored majority does not wait for an operator: {first.get_status()}"
    devnet.accept_loss(first)
    devnet.wait_for_health()
    log.require(create_backup()["epoch"] == first.get_status()["epoch"] > 0, "the backup is not of the new epoch")
    log.require(restore_backup(second).returncode == 0, "the restore failed")
    has_certificate = (second.data_directory / "raft/certificate").exists()
    second.start_process()
    devnet.wait_for_health()
    has_data = all(replica.read_leaves() == expected_leaves and list_blobs(replica) == expected_blobs for replica in replicas)
    return has_data and has_certificate, f"the new epoch has every leaf and source of the backup: {has_data}; its backup has the certificate: {has_certificate}"


log.run_case(check_promise)
