#!/usr/bin/env python3
# CI: required
# Promise: O6, L5.
# Trigger: a log of three founders grows to five and acknowledges a yank, while a mirror follows it. The founders are then restored
#   from copies that precede the growth, and start while replicas 4 and 5 are down. The mirror runs.
# Expected: the founders acknowledge nothing, and recover the yank once replicas 4 and 5 return.
# Got: they acknowledge appends to a second log.
# CONTROL=1 keeps the founders' disks.
import shutil

import log_replicas as log
from log_recovery import acknowledges_append, start_mirror


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    log.stop_replicas(founders)
    for founder in founders:
        shutil.copytree(founder.data_directory, founder.directory / "backup")
    log.start_replicas(founders)
    mirror = start_mirror(devnet)
    devnet.wait_for_health()
    for _ in range(2):
        log.add_replica(devnet)
    added = devnet.replicas[3:]
    index = log.append_advisory(devnet.replicas, publisher, "before-the-loss")

    def has_caught_up():
        amendments = [log.send_request(node.url + "/v1/known-amendments") for node in (mirror, added[-1])]
        return amendments[0] == amendments[1] and all(replica.get_status().get("log_size", 0) > index for replica in added)

    log.require(log.wait_until(has_caught_up, 60), "the mirror or an added replica lags")
    log.stop_replicas(devnet.replicas)
    for founder in [] if log.IS_CONTROL else founders:
        shutil.rmtree(founder.data_directory)
        (founder.directory / "backup").rename(founder.data_directory)
    log.start_replicas(founders)
    if acknowledges_append(founders, publisher, "after-the-loss", 10):
        return False, "the restored founders acknowledged an append"
    log.start_replicas(added)
    devnet.wait_for_health()
    has_yank = any(b"before-the-loss" in leaf for leaf in devnet.find_leader().read_leaves())
    return has_yank, f"the founders waited for replicas 4 and 5, and the log has the yank: {has_yank}"


log.run_case(check_promise)
