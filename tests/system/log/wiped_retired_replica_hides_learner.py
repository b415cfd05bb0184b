#!/usr/bin/env python3
# Promise: B2, L1, O6.
# Trigger: founder 3 is replaced by replica 4, and founder 2 stops while that replica is a learner. Founder 1 is restored from an
#   earlier backup, which is the only lost disk of the current replicas. The retired founder 3 starts with an erased data directory,
#   and founders 1 and 2 start while replica 4 is paused. The operator runs no command.
# Expected: the founders wait for replica 4, which founder 2 lists, and which holds an acknowledged yank.
# Got: they serve a log without that yank, and acknowledge another in it.
# CONTROL=1 keeps the data directory of the retired founder.
import os
import shutil
import signal
import time

import log_replicas as log
from log_recovery import acknowledges_append, back_up_replica, finish_replacement, is_forked, restore_backup, serves_version


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    restored, lagging, retired = founders
    back_up_replica(devnet, restored)
    if restores_retired := bool(os.environ.get("RESTORE_RETIRED")) and not log.IS_CONTROL:
        back_up_replica(devnet, retired)
    new, keys = devnet.create_replica()
    devnet.submit_replacement(retired, new, keys)
    log.require(log.wait_until(lambda: new.url.encode() in log.send_request(lagging.url + "/v1/members")[1], 30), "founder 2 does not list replica 4")
    lagging.stop_process(signal.SIGTERM)
    new.start_process()
    finish_replacement(devnet, lagging)
    retired.stop_process()
    log.append_advisory([restored, new], publisher, "first-log")
    new.process.send_signal(signal.SIGSTOP)
    restored.stop_process()
    restore_backup(restored)
    if restores_retired:
        restore_backup(retired)
    elif not log.IS_CONTROL:
        shutil.rmtree(retired.data_directory)
    log.start_replicas(founders)
    has_forked = acknowledges_append(founders, publisher, "second-log", 25)
    has_first_yank = serves_version(lagging, "first-log")
    new.process.send_signal(signal.SIGCONT)
    time.sleep(15)
    states = {
        each.replica_id: "forked" if is_forked(each) else [version for version in ("first-log", "second-log") if serves_version(each, version)]
        for each in devnet.replicas
    }
    return not has_forked, f"without replica 4 the founders acknowledged a yank: {has_forked}, and served the earlier one: {has_first_yank}; after its return: {states}"


log.run_case(check_promise)
