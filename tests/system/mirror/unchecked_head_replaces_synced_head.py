#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises O18, B2, M10: a power loss costs a mirror only the leaves after `synced-head`, and an accepted loss keeps the rest.
# Trigger: the mirror loses power when its hash files are on the disk and its newest leaf is not, as between two steps of its own sync.
# Every replica loses its disk.
# Expected: the mirror returns to `synced-head`, and the accepted loss recovers the 20 yanks that it had synced.
# Got: it copies the unchecked `head` over `synced-head` at its start. The leaves then match neither, and the accepted loss can use no entry.
# CONTROL=1 loses power before the hash files are on the disk.
import os

import log_replicas as log
import power_devnet
from log_recovery import start_mirror, wait_for_mirror, wipe_replicas

YANK_COUNT = 20
BLOCK_BYTES = 4096


def read_head_size(path):
    return int(path.read_bytes()[5:].split(b"\n")[1])


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    mirror = start_mirror(devnet)
    devnet.wait_for_health([mirror])
    devnet.move_to_disks([mirror], size_mib=2048)
    directory = mirror.data_directory / "evidence"
    index = max(log.append_advisory(replicas, publisher, f"acknowledged-{number}") for number in range(YANK_COUNT))
    wait_for_mirror(mirror, index)
    # The unsynced leaf must fit in the file's last block, whose new size ext4 commits without its data.
    while (directory / "leaves").stat().st_size % BLOCK_BYTES > BLOCK_BYTES - 256:
        index = log.append_advisory(replicas, publisher, f"padding-{index}")
        wait_for_mirror(mirror, index)
    synced_path = directory / "synced-head"
    log.require(log.wait_until(lambda: synced_path.exists() and read_head_size(synced_path) > index, 30, 0.02), "the mirror has not synced its head")
    wait_for_mirror(mirror, log.append_advisory(replicas, publisher, "unsynced"))
    for path in [directory / "head", *([] if log.IS_CONTROL else (directory / "hashes").iterdir())]:
        with open(path, "rb") as file:
            os.fsync(file.fileno())
    mirror.disk.cut_power()
    mirror.stop_process()
    wipe_replicas(replicas, replicas)
    mirror.disk.remount_image()
    log.require(b"unsynced" not in (directory / "leaves").read_bytes(), "the last leaf has reached the disk")
    synced_size = read_head_size(synced_path)
    mirror.start_process()
    log.require(log.wait_until(lambda: log.send_request(mirror.url + "/health")[0], 30), "the mirror does not listen")

    def accept_loss():
        result = devnet.run_hearth("replica", "declare-lost", "--accept-data-loss", "--data-directory", replicas[0].data_directory, check=False)
        print(log.format_output(result))
        return result.returncode == 0

    if not log.wait_until(accept_loss, 45, 10):
        head_size = read_head_size(synced_path) if synced_path.exists() else None
        return False, (f"synced-head covered {synced_size} intact leaves after the power loss, and covers {head_size} now; "
                       f"--accept-data-loss fails for 45 s; /health answers {log.send_request(mirror.url + '/health')}")
    devnet.wait_for_health()
    kept_count = sum(b"acknowledged-" in leaf for leaf in devnet.find_leader().read_leaves())
    return kept_count == YANK_COUNT, f"the new epoch has {kept_count} of {YANK_COUNT} synced yanks"


power_devnet.run_case(check_promise)
