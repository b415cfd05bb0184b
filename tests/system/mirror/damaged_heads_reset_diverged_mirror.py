#!/usr/bin/env python3
# CI: required
# Promise O20: after an accepted loss, a follower that holds lost entries fails /health and never resets itself.
# Trigger: a mirror holds 20 yanks that an accepted loss gave up. It restarts with the last byte of evidence/head and evidence/synced-head missing,
# and with one flipped bit in its first leaf.
# Expected: it keeps its leaves, and /health asks for its reset.
# Got: no head parses, so the log counts as having every leaf. The mirror deletes them and follows the new epoch.
# CONTROL=1 leaves the heads intact.
import time

import log_replicas as log
from log_recovery import start_mirror, wait_for_mirror, wipe_replicas

YANK_COUNT = 20


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    mirror = start_mirror(devnet)
    wait_for_mirror(mirror, max(log.append_advisory(replicas, publisher, f"abandoned-{number}") for number in range(YANK_COUNT)))
    time.sleep(6)
    mirror.stop_process()
    wipe_replicas(replicas, replicas)
    devnet.accept_loss(replicas[0])
    log.require(log.wait_until(lambda: all(replica.is_healthy() for replica in replicas), 60), "the log does not resume")
    directory = mirror.data_directory / "evidence"
    log.flip_bit(directory / "leaves", 100)
    for path in [] if log.IS_CONTROL else directory.glob("*head"):
        path.write_bytes(path.read_bytes()[:-1])
    mirror.start_process()

    def read_health():
        return log.send_request(mirror.url + "/health")

    has_been_healthy = bool(log.wait_until(lambda: read_health()[0] == 200, 40))
    kept_count = sum(path.read_bytes().count(b"abandoned-") for path in mirror.data_directory.rglob("leaves"))
    return kept_count >= YANK_COUNT and not has_been_healthy, f"the mirror keeps {kept_count} of {YANK_COUNT} lost yanks, and /health answers {read_health()}"


log.run_case(check_promise)
