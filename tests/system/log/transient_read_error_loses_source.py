#!/usr/bin/env python3
# CI: skipped, a Rust test covers it
# Promise: L16, and docs/blobs.md: an unreadable file is kept until a verified copy replaces it.
# Trigger: the replicas keep their data on one storage array. Reads of one source give EIO for a few seconds, during which each replica
#   gets a request for it. The error then ends, and every file is intact. No mirror has copied the source yet.
# Expected: the replicas serve the source again.
# Got: each replica's blob server moves its file to `unreadable/`. Only mirrors call `restore_unreadable`, so the source stays lost,
#   also after `fsck log --repair` and a restart.
# CONTROL=1 omits the error.
import os
import shutil
import subprocess

import log_replicas as log
from mirrors_disks import is_readable, run_command
from s3_devnet import list_blobs


def invert_bits(image_path, offsets, paths):
    with open(image_path, "r+b") as image:
        for offset in offsets:
            os.pwrite(image.fileno(), bytes([os.pread(image.fileno(), 1, offset)[0] ^ 1]), offset)
    for path in paths:
        run_command("dd", f"if={path}", "iflag=nocache", "count=0", "status=none")


def check_replicas(devnet, image_path, mount_point):
    replicas = log.start_log(devnet)
    earlier_ids = set.union(*map(list_blobs, replicas))
    devnet.publish_package("package", source_bytes=300_000)
    blob_ids = set.union(*map(list_blobs, replicas))
    log.require(log.wait_until(lambda: all(list_blobs(each) == blob_ids for each in replicas), 90), "a replica lacks a blob")
    name = max((f"blobs/{each[:2]}/{each}" for each in blob_ids - earlier_ids), key=lambda each: (replicas[0].data_directory / each).stat().st_size)
    content = (replicas[0].data_directory / name).read_bytes()
    log.stop_replicas(replicas)
    for replica in replicas:
        shutil.move(replica.data_directory, mount_point / str(replica.replica_id))
        replica.data_directory.symlink_to(mount_point / str(replica.replica_id))
    log.start_replicas(replicas)
    devnet.wait_for_health()
    run_command("sync", "-f", mount_point)
    offsets = [] if log.IS_CONTROL else [each.start() for each in log.re.finditer(log.re.escape(content[100_000:100_064]), image_path.read_bytes())]

    def list_paths():
        return [path for each in replicas for path in (each.data_directory / name, each.data_directory / "unreadable" / name[-64:]) if path.exists()]

    def list_statuses():
        return [log.send_request(f"{each.url}/{name}")[0] for each in replicas]

    invert_bits(image_path, offsets, list_paths())
    log.require(all(is_readable(path) == log.IS_CONTROL for path in list_paths()), "the flipped bits have the wrong effect")
    print("during the error:", list_statuses())
    log.time.sleep(2)
    invert_bits(image_path, offsets, list_paths())
    intact_count = sum(path.read_bytes() == content for path in list_paths())

    def is_served():
        return all(log.send_request(f"{each.url}/{name}") == (200, content) for each in replicas)

    if not log.wait_until(is_served, 70, 1):
        log.stop_replicas(replicas)
        print(log.format_output(devnet.run_hearth("fsck", "log", "--repair", "--config", replicas[0].config_path, check=False)))
        log.start_replicas(replicas)
        log.wait_until(is_served, 15, 1)
    moved_count = sum(path.parent.name == "unreadable" for path in list_paths())
    return is_served(), (
        f"after the error, {intact_count} files are intact, of which {moved_count} are in unreadable/; GET gives {list_statuses()}; "
        f"healthy: {[each.is_healthy() for each in replicas]}")


def check_promise(devnet):
    image_path, mount_point = devnet.work_directory / "image", devnet.work_directory / "array"
    mount_point.mkdir()
    run_command("truncate", "-s", "600M", image_path)
    run_command("mkfs.btrfs", "-q", image_path)
    run_command("mount", "-o", "loop", image_path, mount_point)
    try:
        return check_replicas(devnet, image_path, mount_point)
    finally:
        subprocess.run(["umount", "--lazy", mount_point])


log.run_case(check_promise)
