#!/usr/bin/env python3
# CI: skipped, a Rust test covers it
# Promises O18, O20, B2; docs/evidence.md: a mirror reads the log again only "once the log has confirmed that it has" the leaves.
# Trigger: every replica loses its disk. The mirror starts once without evidence/head and evidence/synced-head, which the operator then puts back.
# Expected: the mirror keeps its leaves, and the accepted loss recovers all 20 acknowledged yanks from it.
# Got: the mirror deletes the intact leaves at its start although no replica answers, and the accepted loss finds no entry.
# CONTROL=1 removes no file.
import time

import log_replicas as log
from log_recovery import start_mirror, wait_for_mirror, wipe_replicas

YANK_COUNT = 20


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    mirror = start_mirror(devnet)
    wait_for_mirror(mirror, max(log.append_advisory(replicas, publisher, f"acknowledged-{number}") for number in range(YANK_COUNT)))
    evidence_directory = mirror.data_directory / "evidence"
    log.require(log.wait_until((evidence_directory / "synced-head").exists, 30), "the mirror has not synced its head")
    mirror.stop_process()
    wipe_replicas(replicas, replicas)
    heads = {path: path.read_bytes() for path in (evidence_directory / "head", evidence_directory / "synced-head")}
    for path in [] if log.IS_CONTROL else heads:
        path.unlink()
    mirror.start_process()
    log.require(log.wait_until(lambda: log.send_request(mirror.url + "/health")[0], 30), "the mirror does not listen")
    time.sleep(3)
    mirror.stop_process()
    leaf_count = sum(path.read_bytes().count(b"acknowledged-") for path in mirror.data_directory.rglob("leaves"))
    for path, content in heads.items():
        path.write_bytes(content)
    mirror.start_process()
    log.require(log.wait_until(lambda: log.send_request(mirror.url + "/health")[0], 30), "the mirror does not listen")
    result = devnet.run_hearth("replica", "declare-lost", "--accept-data-loss", "--data-directory", replicas[0].data_directory, check=False)
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        return False, f"the mirror keeps {leaf_count} of {YANK_COUNT} acknowledged yanks, and --accept-data-loss exits {result.returncode}"
    devnet.wait_for_health()
    kept_count = sum(b"acknowledged-" in leaf for leaf in devnet.find_leader().read_leaves())
    return kept_count == YANK_COUNT, f"the new epoch has {kept_count} of {YANK_COUNT} acknowledged yanks"


log.run_case(check_promise)
