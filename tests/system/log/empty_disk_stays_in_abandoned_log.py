#!/usr/bin/env python3
# Promise: O6, L1, L5; docs/recovery.md#forks.
# Trigger: founders 2 and 3 are replaced by replicas 4 and 5. Those are paused, the founders resume with `--accept-data-loss`, and
#   founders 2 and 3 are replaced again, by other machines. Founder 1 loses its disk, and starts as the paused replicas continue.
#   The two current replicas are paused until it has recovered.
# Expected: once they exchange summaries with founder 1, it leaves the abandoned log.
# Got: founder 1, a member of the current charter, stays healthy in the abandoned log, which acknowledges appends without end.
# CONTROL=1 keeps the disk of founder 1.
import shutil
import signal
import time

import log_replicas as log
from log_recovery import abandon_log, acknowledges_append, replace_replica, serves_yank


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    abandoned = [replace_replica(devnet, founder) for founder in founders[1:]]
    abandon_log(devnet, founders, abandoned, publisher)
    shutil.rmtree(devnet.work_directory / "home", ignore_errors=True)
    for replica_id, founder in enumerate(founders[1:], 4):
        new, keys = devnet.create_replica()
        new.replica_id = replica_id
        new.start_process()
        devnet.submit_replacement(founder, new, keys)
        devnet.wait_for_voters()
        devnet.wait_for_health()
    founder, *current = devnet.replicas
    time.sleep(3)

    log.stop_replicas(founders)
    if not log.IS_CONTROL:
        shutil.rmtree(founder.data_directory)
    for replica in current:
        replica.process.send_signal(signal.SIGSTOP)
    for replica in abandoned:
        replica.process.send_signal(signal.SIGCONT)
    founder.start_process()
    log.wait_until(founder.is_healthy, 10)
    for replica in current:
        replica.process.send_signal(signal.SIGCONT)
    log.append_advisory(current, publisher, "current")

    has_yank = bool(log.wait_until(lambda: serves_yank(founder), 40))
    is_stale = not has_yank and log.send_request(founder.url + "/v1/size")[0] == 200
    has_forked = is_stale and acknowledges_append([founder, *abandoned], publisher, "abandoned", 5)
    return not is_stale, f"founder 1 serves the yank: {has_yank}; it answers linearizable reads without it: {is_stale}; its log acknowledges appends: {has_forked}"


log.run_case(check_promise)
