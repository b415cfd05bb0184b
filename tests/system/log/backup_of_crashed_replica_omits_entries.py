#!/usr/bin/env python3
# CI: required
# Promise: L1, O7.
# Trigger: every replica is killed after it has acknowledged a yank that its saved committed position precedes. The leader is backed up.
#   Every disk is lost, one replica is restored, and the loss is accepted. Another replica is then restored from the same backup.
# Expected: the log has that yank. `fsck log` passes the restored directory.
# Got: the backup ends at the saved position, and exits 0.
# CONTROL=1 stops the leader with SIGTERM, which saves the position.
import shutil
import signal

import log_replicas as log


def check_promise(devnet):
    replicas = log.start_log(devnet)
    publisher, leader, backup = log.Publisher(devnet), devnet.find_leader(), devnet.work_directory / "backup"
    backup.mkdir()
    committed_path = leader.data_directory / "raft/committed"
    log.require(log.wait_until(committed_path.exists, 30), "the leader has saved no committed position")
    earlier_position = committed_path.read_bytes()
    index = log.append_advisory([leader], publisher, "before-the-crash")
    leader.stop_process(signal.SIGTERM if log.IS_CONTROL else signal.SIGKILL)
    log.stop_replicas(replicas)
    if not log.IS_CONTROL:
        # The position is saved every 3 s, which may have been just before the crash.
        committed_path.write_bytes(earlier_position)
    devnet.run_hearth("replica", "backup", backup, "--config", leader.config_path)

    for replica in replicas:
        shutil.rmtree(replica.data_directory)
    devnet.run_hearth("replica", "restore", backup, "--config", leader.config_path)
    exit_status = devnet.run_hearth("fsck", "log", "--config", leader.config_path, check=False).returncode
    log.start_replicas(replicas)
    log.require(log.wait_until(lambda: "an operator" in (leader.get_status().get("waiting_for") or ""), 30), "the replicas wait for no operator")
    devnet.accept_loss(leader)
    devnet.wait_for_health()

    other = next(replica for replica in replicas if replica is not leader)
    other.stop_process()
    shutil.rmtree(other.data_directory)
    devnet.run_hearth("replica", "restore", backup, "--config", other.config_path)
    other.start_process()
    devnet.wait_for_health()
    has_entry = all(b"before-the-crash" in b"".join(replica.read_leaves()[index : index + 1]) for replica in replicas)
    return has_entry and exit_status == 0, f"every replica has the acknowledged leaf {index}: {has_entry}; fsck exits {exit_status}"


log.run_case(check_promise)
