#!/usr/bin/env python3
# CI: required
# Promise: O1, L10; docs/recovery.md: "A replica crashed, or lost power: Start it."
# Trigger: every replica has a disk of 100 MiB. Replicas 4 and 5 are down while three sources of 40 MiB of text are published,
#   which a replica stores compressed. Both start again.
# Expected: they recover, because their peers hold the same blobs on equal disks, far above the reserve.
# Got: recovery compares the uncompressed sizes with the free space, so both wait forever.
# CONTROL=1 publishes sources of 20 MiB.
import shutil

from log_devnet import IS_CONTROL, run_case, wait_until
from log_replicas import mount_disk, start_log, start_replicas, stop_replicas, unmount_disks


def publish_text(devnet, name, byte_count):
    collection = devnet.work_directory / "collection"
    source_directory = collection / "sources" / name
    source_directory.mkdir(parents=True)
    line = f"static const int {name} = 0;\n".encode()
    (source_directory / "table.c").write_bytes(line * (byte_count // len(line)))
    (collection / f"{name}.toml").write_text(f'[[package]]\nname = "{name}"\nversion = "1"\nimport = {{ path = "sources/{name}" }}\n')
    devnet.run_hearth("publish", collection, "--channel", "staging")


def check_promise(devnet):
    replicas = start_log(devnet)
    try:
        stop_replicas(replicas)
        for replica in replicas:
            mount_disk(replica, "100m")
        start_replicas(replicas)
        devnet.wait_for_health()
        stop_replicas(replicas[3:])
        for name in ("first", "second", "third"):
            publish_text(devnet, name, (20 if IS_CONTROL else 40) << 20)
        start_replicas(replicas[3:])
        has_recovered = bool(wait_until(lambda: all(replica.is_healthy() for replica in replicas), 25))
        print(replicas[4].read_log_tail())
        free_mib = [shutil.disk_usage(replica.data_directory).free >> 20 for replica in replicas]
        return has_recovered, (
            f"{sum(replica.is_healthy() for replica in replicas)} of 5 replicas are healthy; free MiB: {free_mib}; "
            f"replica 5 waits for {replicas[4].get_status().get('waiting_for')}"
        )
    finally:
        unmount_disks(replicas)


run_case(check_promise)
