#!/usr/bin/env python3
# CI: required
# Promise: O24, docs/history.md: a replica works while its store hangs, and `restore` then copies every blob to the disk.
# Trigger: the directory of `blob_store` is on a mount that hangs. The replica gets SIGTERM, and is restored from a backup.
# Expected: both processes exit.
# Got: neither does, although the restored log is complete: each waits at its exit for the thread that is blocked on the mount.
# CONTROL=1 makes the mount fail with ENOTCONN instead. The script needs /dev/fuse.
import os
import shutil
import signal
import subprocess

import log_replicas as log
from recovery_blob_store import set_blob_store


def check_promise(devnet):
    replica = log.start_log(devnet)[0]
    mount_point, backup = devnet.work_directory / "mount", devnet.work_directory / "backup"
    backup.mkdir()
    mount_point.mkdir()
    devnet.run_hearth("replica", "backup", backup, "--config", replica.config_path)
    replica.stop_process()
    set_blob_store(replica, mount_point, 0)
    # No process reads this descriptor, so every request to the mount blocks until it is closed.
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        subprocess.run(["mount", "-i", "-n", "-t", "fuse", "-o", options, "store", mount_point], pass_fds=[device.fileno()], check=True)
        try:
            if log.IS_CONTROL:
                device.close()
            replica.start_process()
            has_started = log.wait_until(replica.is_healthy, 30)
            os.kill(replica.pid, signal.SIGTERM)
            has_exited = log.wait_until(lambda: not replica.is_running(), 30)
            replica.stop_process()
            shutil.rmtree(replica.data_directory)
            result = devnet.run_hearth("replica", "restore", backup, "--config", replica.config_path, check=False, timeout_seconds=40)
        finally:
            device.close()
            subprocess.run(["umount", "--lazy", "--no-canonicalize", mount_point])
    return has_started and has_exited and result.returncode == 0, (
        f"the replica started: {has_started}, and exited within 30 s of SIGTERM: {has_exited}; restore exits {result.returncode} "
        f"({log.format_output(result)[:100]}), and has written the log: {(replica.data_directory / 'raft').exists()}")


log.run_case(check_promise)
