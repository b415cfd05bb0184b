#!/usr/bin/env python3
# Promise: B2, L1, O6; docs/recovery.md: "A replica that returns with the abandoned history therefore cannot outrank it."
# Trigger: founders 2 and 3 are replaced by replicas 4 and 5. Those are paused, and the founders resume with `--accept-data-loss`,
#   acknowledge a yank and crash. Only founder 1 loses its disk. Replicas 4 and 5 continue, and founder 1 starts first.
# Expected: the certificate that founders 2 and 3 have saved stops replicas 4 and 5.
# Got: the abandoned log acknowledges appends without end, founders 2 and 3 are refused, and no replica serves the yank.
# CONTROL=1 keeps the disk of founder 1.
# CI: required
import shutil
import signal

import log_replicas as log
from log_recovery import abandon_log, acknowledges_append, is_forked, replace_replica, serves_yank


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    added = [replace_replica(devnet, founder) for founder in founders[1:]]
    abandon_log(devnet, founders, added, publisher)
    log.require(all((each.data_directory / "raft/certificate").exists() for each in founders), "a founder saved no certificate")
    log.stop_replicas(founders)
    if not log.IS_CONTROL:
        shutil.rmtree(founders[0].data_directory)
    for replica in added:
        replica.process.send_signal(signal.SIGCONT)
    log.start_replicas(founders[:1])
    log.wait_until(founders[0].is_healthy, 10)
    log.start_replicas(founders[1:])

    has_yank = bool(log.wait_until(lambda: any(map(serves_yank, founders)), 30))
    log.wait_until(lambda: all(map(is_forked, added)), 10)
    has_forked = acknowledges_append(added, publisher, "abandoned", 5)
    print(log.send_request(founders[1].url + "/health"))
    return has_yank and not has_forked, f"a founder serves the yank: {has_yank}; the abandoned replicas acknowledge appends: {has_forked}"


log.run_case(check_promise)
