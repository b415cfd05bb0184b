#!/usr/bin/env python3
# CI: required
# Promise: L1, L10.
# Trigger: a follower loses power while it writes an archive, just after it has named one, while it writes a run, while it copies a
#   snapshot, and just after it has installed one.
# Expected: `fsck` finds no problem after any of them, and the follower then serves the leader's leaves.
# CONTROL=1 only kills it.
import os
import signal
import threading
import time

from log_replicas import start_log
from power_devnet import IS_CONTROL, Disk, require, run_case, wait_until

# A release is about 20 MB, so every fourth fills a segment, and each fills a run.
PACKAGE_COUNT, SCRIPT_BYTES = 400, 50_000


def publish_release(devnet):
    collection = devnet.work_directory / "large"
    (collection / "root").mkdir(parents=True, exist_ok=True)
    (collection / "root/file").write_text("1")
    (collection / "root.toml").write_text('[[package]]\nname = "root"\nversion = "1"\nimport = { path = "root" }\n')
    for index in range(PACKAGE_COUNT):
        script = os.urandom(SCRIPT_BYTES // 2).hex()
        (collection / f"{index}.toml").write_text(f'[[package]]\nname = "p{index}"\nversion = "1"\ncommand = {{ root = "root", script = "#{script}" }}\n')
    devnet.run_hearth("publish", collection, "--channel", "staging")


def cut_power_when(replica, is_due, make_progress):
    """Repeats `make_progress` until `is_due()` has held once, and cuts the power at that moment."""

    def watch():
        if wait_until(is_due, 300, 0.001):
            if not IS_CONTROL:
                replica.disk.cut_power()
            os.kill(replica.pid, signal.SIGKILL)
            has_fired.set()

    has_fired = threading.Event()
    thread = threading.Thread(target=watch, daemon=True)
    thread.start()
    while thread.is_alive():
        make_progress()
    require(has_fired.is_set(), "the step did not start within 300 s")
    replica.stop_process()
    replica.disk.remount_image()


def check_promise(devnet):
    replicas = start_log(devnet)
    replica = next(each for each in replicas if each is not devnet.find_leader())
    replica.stop_process(signal.SIGTERM)
    replica.config_path.write_text(replica.config_path.read_text() + "\n[options]\nmin_snapshot_lag = 20\n")
    replica.disk = Disk(devnet, replica.data_directory, size_mib=1536)
    directory = replica.data_directory

    def list_files(pattern):
        try:
            return set(directory.glob(pattern))
        except FileNotFoundError:
            return set()

    def has_large_temporary_file():
        try:
            return any(path.stat().st_size > 1 << 20 for path in list_files("raft/.*"))
        except FileNotFoundError:
            return False

    def has_new_file(pattern):
        known_paths = list_files(pattern)
        return lambda: list_files(pattern) - known_paths

    def wait_briefly():
        time.sleep(0.1)

    steps = [
        ("a run", lambda: has_new_file("index/rows.runs/*"), False),
        ("an unfinished archive", lambda: has_large_temporary_file, False),
        ("a finished archive", lambda: has_new_file("raft/*.archive"), False),
        ("an unfinished snapshot", lambda: has_new_file("index.snapshot/rows.runs/*"), True),
        ("an installed snapshot", lambda: has_new_file("index/rows.runs/*"), True),
    ]
    for name, create_condition, needs_snapshot in steps:
        if needs_snapshot:
            (directory / "index/rows.redb").unlink(missing_ok=True)
            replica.disk.flush_writes()
        is_due = create_condition()
        replica.start_process()
        cut_power_when(replica, is_due, wait_briefly if needs_snapshot else lambda: publish_release(devnet))
        result = devnet.run_hearth("fsck", "log", "--config", replica.config_path, check=False)
        if result.returncode != 0:
            return False, f"after a power loss at {name}, fsck exits {result.returncode}: {result.stdout} {result.stderr}"
    replica.start_process()
    devnet.wait_for_health()
    expected_leaves = devnet.find_leader().read_leaves()
    has_leaves = bool(wait_until(lambda: replica.read_leaves() == expected_leaves, 30))
    archive_count = len(list_files("raft/*.archive"))
    return has_leaves, f"fsck passed after {len(steps)} power losses; {archive_count} archives; the follower has every leaf: {has_leaves}"


run_case(check_promise)
