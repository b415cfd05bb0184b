#!/usr/bin/env python3
# CI: required
# Promise: docs/history.md: `restore` fills an empty data directory from a backup.
# Trigger: TMPDIR is read-only, as in a container with a read-only root. The data directory and the backups are intact.
# Expected: the restore succeeds, as with a58d3112, also if TMPDIR is full.
# Got: it fails. With a full TMPDIR it says that it cannot read the newest manifest, and advises giving that backup up.
# CONTROL=1 keeps the usual TMPDIR.
import os
import shutil
import subprocess

import log_replicas as log


def check_promise(devnet):
    log.start_log(devnet)
    leader, backup, temporary_directory = devnet.find_leader(), devnet.work_directory / "backup", devnet.work_directory / "temporary"
    backup.mkdir()
    temporary_directory.mkdir()
    devnet.run_hearth("replica", "backup", backup, "--config", leader.config_path)
    log.stop_replicas(devnet.replicas)
    if not log.IS_CONTROL:
        os.environ["TMPDIR"] = str(temporary_directory)
    results = {}
    for options in ("ro", "size=4k"):
        shutil.rmtree(leader.data_directory, ignore_errors=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "none", temporary_directory], check=True)
        try:
            if options != "ro":
                (temporary_directory / "filler").write_bytes(bytes(4096))
            results[options] = devnet.run_hearth("replica", "restore", backup, "--config", leader.config_path, check=False)
        finally:
            subprocess.run(["umount", temporary_directory], check=True)
    description = "; ".join(f"with TMPDIR mounted {name}, it exits {each.returncode}: {log.format_output(each)}" for name, each in results.items())
    return all(each.returncode == 0 for each in results.values()), description


log.run_case(check_promise)
