#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O22, O23 (a restored replica moves its oldest blobs to the `blob_store`).
# Trigger: a replica runs as a service user, who owns an empty `blob_store`. Root restores it to a missing directory below one of root's,
#   as /var/lib is. The data directory then gets the service user as its owner, as systemd's StateDirectory does.
# Expected: the replica offloads a new source.
# Got: `restore` has created the store's directories as root, so the replica can write no object.
# CONTROL=1 creates the data directory for the service user before the restore.
import os
import shutil
import subprocess

import log_replicas as log
from recovery_blob_store import create_directory_store, list_blob_ids, write_source_packages

SERVICE_OWNER = "65534:65534"


def check_promise(devnet):
    os.umask(0o022)
    replica, backup = log.start_log(devnet)[0], devnet.work_directory / "backup"
    backup.mkdir()
    devnet.run_hearth("publish", write_source_packages(devnet, "old", 2, 10_000), "--channel", "staging")
    devnet.run_hearth("replica", "backup", backup, "--config", replica.config_path)
    replica.stop_process()
    shutil.rmtree(replica.data_directory)
    store = create_directory_store(devnet, replica, 0)
    for path in (devnet.work_directory, devnet.directory, replica.directory.parent, replica.directory):
        path.chmod(0o755)
    subprocess.run(["chown", SERVICE_OWNER, store, replica.config_path, replica.directory / "node.key"], check=True)
    if log.IS_CONTROL:
        replica.data_directory.mkdir()
        subprocess.run(["chown", SERVICE_OWNER, replica.data_directory], check=True)
    devnet.run_hearth("replica", "restore", backup, "--config", replica.config_path)
    subprocess.run(["chown", "-R", SERVICE_OWNER, replica.data_directory], check=True)
    replica.start_process(prefix=("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"))
    devnet.wait_for_health()
    devnet.run_hearth("publish", write_source_packages(devnet, "new", 2, 10_000), "--channel", "staging")
    expected_ids = set.union(*(list_blob_ids(each.data_directory) for each in devnet.replicas))
    has_offloaded = log.wait_until(lambda: expected_ids <= list_blob_ids(store, "*/blobs/*/*"), 40)
    return has_offloaded, f"the store has every source after 40 s: {has_offloaded}; {replica.read_log_tail()[-250:]}"


log.run_case(check_promise)
