#!/usr/bin/env python3
# Promise: B2, L1, L5; docs/recovery.md: "A replica that returns with the abandoned history therefore cannot outrank it."
# Trigger: founders 2 and 3 are replaced by replicas 4 and 5. Those are paused, and the founders resume with `--accept-data-loss`
#   and acknowledge a yank. The founders crash without losing a disk. Replicas 4 and 5 continue, and founder 1 starts before the others.
# Expected: replicas 4 and 5 stop, and the founders serve the yank.
# Got: replicas 4 and 5 take the new epoch from founder 1 and continue the abandoned log in it. No healthy replica has the yank.
# CONTROL=1 leaves replicas 4 and 5 paused until the founders are healthy.
import os
import shutil
import signal

import log_replicas as log
from log_recovery import acknowledges_append, is_forked, replace_replica


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    added = [replace_replica(devnet, founder) for founder in founders[1:]]
    for replica in added:
        os.kill(replica.pid, signal.SIGSTOP)
    log.stop_replicas(founders)
    for replica in founders:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(founders)
    devnet.accept_loss(founders[0])
    log.append_advisory(founders, publisher, "after-the-loss")
    devnet.wait_for_health(founders)

    log.stop_replicas(founders)
    if log.IS_CONTROL:
        log.start_replicas(founders)
        devnet.wait_for_health(founders)
    for replica in added:
        os.kill(replica.pid, signal.SIGCONT)
    if not log.IS_CONTROL:
        log.start_replicas(founders[:1])
        log.wait_until(lambda: any(map(is_forked, added)), 15)
        for replica in founders[1:]:
            replica.start_process()

    def serves_yank(replica):
        return replica.is_healthy() and b"after-the-loss" in log.send_request(replica.url + "/v1/entries?start=0")[1]

    has_yank = bool(log.wait_until(lambda: all(map(serves_yank, founders)), 30))
    log.wait_until(lambda: all(map(is_forked, added)), 10)
    has_forked = acknowledges_append(added, publisher, "abandoned", 5)
    for replica in founders + added:
        print(f"replica {replica.replica_id}: serves the yank: {serves_yank(replica)}", replica.read_log_tail(10), sep="\n")
    return has_yank and not has_forked, f"the founders serve their yank: {has_yank}; the abandoned replicas acknowledge appends: {has_forked}"


log.run_case(check_promise)
