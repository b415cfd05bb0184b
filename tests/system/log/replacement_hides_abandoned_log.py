#!/usr/bin/env python3
# Promise: L5, L1; docs/recovery.md#forks, and "That replica answers no linearizable read".
# Trigger: founders 2 and 3 are replaced by replicas 4 and 5. Those are paused, and the founders resume with `--accept-data-loss`.
#   The operator replaces founder 1 and retires it. Then replicas 4 and 5 continue, and exchange summaries with founders 2 and 3.
# Expected: 20 s later they acknowledge nothing.
# Got: they continue the abandoned log without end.
# CONTROL=1 replaces founder 3 instead.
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

    os.environ["HEARTH_HOME"] = str(devnet.work_directory / "new_home")
    devnet.replicas, old = list(founders), founders[2 if log.IS_CONTROL else 0]
    new, keys = devnet.create_replica()
    new.replica_id = 4
    new.start_process()
    devnet.submit_replacement(old, new, keys)
    devnet.wait_for_voters()
    devnet.wait_for_health()
    old.stop_process()
    for replica in added:
        os.kill(replica.pid, signal.SIGCONT)
    log.wait_until(lambda: all(map(is_forked, added)), 20)
    has_forked = acknowledges_append(added, publisher, "abandoned", 8)
    log.append_advisory(devnet.replicas, publisher, "current")
    return not has_forked, f"the abandoned replicas acknowledged an append beside the current log: {has_forked}"


log.run_case(check_promise)
