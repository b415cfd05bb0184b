#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise O20: after an accepted loss, a follower that holds lost entries fails /health with "the log lacks entries that this node has applied",
# which is the operator's signal to reset it, and every other follower continues. M8.
# Trigger: a mirror loses power 3 s after 20 yanks, and the replicas lose their disks. The loss is accepted, and the log grows again.
# Expected: the mirror stores the source of the next release, or /health asks for its reset.
# Got: its evidence returns to synced-head, while state.redb and blobs.redb keep the lost entries. Only the evidence is compared with the log.
# CONTROL=1 flushes the disk before the power loss.
import signal
import time

import log_replicas as log
import power_devnet
from log_recovery import start_mirror, wait_for_mirror, wipe_replicas

YANK_COUNT = 20
MAX_ATTEMPT_COUNT = 10


def cut_power_after_yanks(replicas, publisher, mirror, attempt):
    """Returns the log's size if the restarted mirror's tables have every yank and its evidence does not. The replicas are then paused."""
    synced_path = mirror.data_directory / "evidence/synced-head"
    index = log.append_advisory(replicas, publisher, f"earlier-{attempt}")
    has_synced = log.wait_until(lambda: synced_path.exists() and read_head_size(synced_path) > index, 30, 0.02)
    log.require(has_synced, "the mirror has not synced its head")
    log_size = 1 + max(log.append_advisory(replicas, publisher, f"before-{attempt}-{number:02}") for number in range(YANK_COUNT))
    wait_for_mirror(mirror, log_size - 1)
    time.sleep(3)
    if log.IS_CONTROL:
        mirror.disk.flush_writes()
    mirror.disk.cut_power()
    mirror.stop_process()
    for replica in replicas:
        replica.process.send_signal(signal.SIGSTOP)
    mirror.disk.remount_image()
    mirror.start_process()
    has_rows = log.wait_until(lambda: f"hearth_mirror_log_size {log_size}\n".encode() in log.send_request(mirror.url + "/metrics")[1], 3)
    if log.IS_CONTROL or (has_rows and read_head_size(mirror.data_directory / "evidence/head") < log_size):
        return log_size
    for replica in replicas:
        replica.process.send_signal(signal.SIGCONT)
    return None


def read_head_size(path):
    return int(path.read_bytes()[5:].split(b"\n")[1])


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    mirror = start_mirror(devnet)
    devnet.run_hearth("init", "--trust-file", devnet.directory / "trust.toml", "--channel", "stable")
    devnet.wait_for_health([mirror])
    devnet.move_to_disks([mirror], size_mib=2048)
    attempts = (cut_power_after_yanks(replicas, publisher, mirror, attempt) for attempt in range(MAX_ATTEMPT_COUNT))
    lost_size = log.require(next(filter(None, attempts), None), "the mirror's tables never outlasted its leaves")
    wipe_replicas(replicas, replicas)
    print(devnet.accept_loss(replicas[0]).stdout)
    devnet.wait_for_health()
    kept_size = len(devnet.find_leader().read_leaves())
    log.require((kept_size == lost_size) == log.IS_CONTROL, f"the new epoch has {kept_size} of {lost_size} entries")
    for number in range(YANK_COUNT):
        log.append_advisory(replicas, publisher, f"after-the-loss-{number:02}")
    devnet.publish_package("package", source_bytes=10_000)
    source_ids = {path.name for replica in replicas for path in replica.data_directory.glob("blobs/*/[!.]*")}

    def read_health():
        return log.send_request(mirror.url + "/health")

    def has_sources():
        return source_ids <= {path.name for path in mirror.data_directory.glob("blobs/*/[!.]*")}

    has_held = log.wait_until(lambda: has_sources() or b"the log lacks entries" in read_health()[1], 45)
    if not has_held:
        mirror.stop_process()
        mirror.start_process()
        has_held = log.wait_until(lambda: has_sources() or b"the log lacks entries" in read_health()[1], 20)
    time.sleep(3)
    print(mirror.read_log_tail(12))
    return has_held, f"the epoch kept {kept_size} of {lost_size} entries; the mirror stores the new source: {has_sources()}; /health answers {read_health()}"


power_devnet.run_case(check_promise)
