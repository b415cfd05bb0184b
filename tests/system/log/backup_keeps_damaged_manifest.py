#!/usr/bin/env python3
# CI: required
# Promises O21, O22; docs/history.md: a later backup "reads the whole backup and replaces its damaged objects".
# Trigger: one bit flips in an archive's name in the manifest of a crashed replica's backup. The operator repeats the backup, which exits 0.
# Expected: `restore` succeeds.
# Got: the backup keeps a manifest that still parses, and `restore` fails on it although an intact copy is beside it.
# CONTROL=1 flips no bit.
import shutil

import log_replicas as log
from losses_backups import crash_after_yank


def check_promise(devnet):
    log.start_grown_log(devnet, 3)
    leader, _ = crash_after_yank(devnet, log.Publisher(devnet), "before-the-crash")
    directory = devnet.work_directory / "backup"
    directory.mkdir()
    devnet.run_hearth("replica", "backup", directory, "--config", leader.config_path)
    path = min(directory.glob("*/manifests/*.json"), key=lambda each: len(each.name))
    manifest = log.json.loads(path.read_text())
    log.require("tail" in manifest, "the backup has no uncommitted entry")
    if not log.IS_CONTROL:
        log.flip_bit(path, path.read_text().index(manifest["archive_names"][0]))
    devnet.run_hearth("replica", "backup", directory, "--config", leader.config_path)
    shutil.rmtree(leader.data_directory)
    result = devnet.run_hearth("replica", "restore", directory, "--config", leader.config_path, check=False)
    return result.returncode == 0, f"the second backup exits 0, and restore exits {result.returncode}: {log.format_output(result)}"


log.run_case(check_promise)
