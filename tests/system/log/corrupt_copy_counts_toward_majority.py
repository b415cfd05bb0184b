#!/usr/bin/env python3
# Promise: O1, L1. No bug was found.
# Trigger: three of five replicas hold a source, and a bit of one copy flips. A second release that uses the source is acknowledged.
#   Another holder then loses its disk, and the two stopped replicas return. Two disks have failed in all.
# Expected: every replica recovers, and a majority holds an intact copy.
# CONTROL=1 omits the flip.
import shutil

import log_replicas as log


def find_source(replica):
    return next((path for path in replica.data_directory.glob("blobs/**/*") if path.stat().st_size >= 1 << 20), None)


def check_promise(devnet):
    replicas = log.start_log(devnet)
    log.stop_replicas(replicas[3:])
    devnet.find_leader()
    devnet.publish_package("source", source_bytes=1 << 20)
    expected = find_source(replicas[0]).read_bytes()
    if not log.IS_CONTROL:
        log.flip_bit(find_source(replicas[0]), 500_000)
    recipe = devnet.work_directory / "collection/source.toml"
    recipe.write_text(recipe.read_text().replace('"1"', '"2"'))
    devnet.run_hearth("publish", recipe.parent, "--channel", "staging")
    replicas[1].stop_process()
    shutil.rmtree(replicas[1].data_directory)
    log.start_replicas([replicas[1], *replicas[3:]])
    is_healthy = bool(log.wait_until(lambda: all(each.is_healthy() for each in replicas), 60))
    intact_count = sum(bool(path) and path.read_bytes() == expected for path in map(find_source, replicas))
    return is_healthy and intact_count >= 3, f"all replicas are healthy: {is_healthy}; intact copies: {intact_count}"


log.run_case(check_promise)
