#!/usr/bin/env python3
# CI: required
# Promises O18, B2, M10: an accepted loss keeps the newest history of any mirror, and evidence is rebuilt only from a log that has it.
# Trigger: every replica loses its disk. The mirror restarts with one flipped bit in an index run, which is derived from its intact leaves.
# Expected: the mirror keeps its leaves, and the accepted loss recovers all 3,000 acknowledged yanks from it.
# Got: the mirror deletes evidence/ although no replica answers, and the accepted loss finds no entry.
# CONTROL=1 flips no bit. WAIT_SECONDS=0 accepts the loss before the deletion, which shows that the damaged copy suffices.
import os

import log_replicas as log
from log_recovery import start_mirror, wait_for_mirror, wipe_replicas

# Fewer entries stay in the head, and give no index run.
YANK_COUNT = 3000


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    mirror = start_mirror(devnet)
    submissions = [publisher.sign_advisory("stable", "package", f"acknowledged-{number}", True) for number in range(YANK_COUNT)]

    def append_yanks():
        return next((indexes for each in replicas if (indexes := log.append_submissions(each, submissions, 20)[1])), None)

    indexes = log.require(log.wait_until(append_yanks, 60), "the yanks were not acknowledged")
    wait_for_mirror(mirror, max(indexes))
    evidence_directory = mirror.data_directory / "evidence"

    def read_size(name):
        path = evidence_directory / name
        return path.read_bytes()[5:].split(b"\n")[1] if path.exists() else None

    log.require(log.wait_until(lambda: read_size("synced-head") == read_size("head"), 30), "the mirror has not synced its head")
    mirror.stop_process()
    wipe_replicas(replicas, replicas)
    for path in [] if log.IS_CONTROL else [max((evidence_directory / "index").iterdir(), key=lambda each: each.stat().st_mtime)]:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    leaf_bytes = (evidence_directory / "leaves").read_bytes()
    mirror.start_process()
    log.require(log.wait_until(lambda: log.send_request(mirror.url + "/health")[0], 30), "the mirror does not listen")
    log.wait_until(lambda: not (evidence_directory / "head").exists(), int(os.environ.get("WAIT_SECONDS", "45")))
    result = devnet.run_hearth("replica", "declare-lost", "--accept-data-loss", "--data-directory", replicas[0].data_directory, check=False)
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        kept_byte_count = sum(path.stat().st_size for path in mirror.data_directory.rglob("leaves"))
        return False, f"the mirror keeps {kept_byte_count} of {len(leaf_bytes)} bytes of intact leaves, and --accept-data-loss exits {result.returncode}"
    log.require(log.wait_until(lambda: all(replica.is_healthy() for replica in replicas), 60), "the log does not resume")
    kept_count = sum(b"acknowledged-" in leaf for leaf in devnet.find_leader().read_leaves())
    return kept_count == YANK_COUNT, f"the new epoch has {kept_count} of {YANK_COUNT} acknowledged yanks"


log.run_case(check_promise)
