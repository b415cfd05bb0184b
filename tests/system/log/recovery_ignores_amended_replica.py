#!/usr/bin/env python3
# Promise: B2, L1, O6, O7.
# Trigger: founder 3 is replaced by replica 4. Founder 2 is restored to after it applied that amendment, and before the entry that adds
#   the learner. Founder 1 is restored from an earlier backup. Both start while
#   replica 4 is paused. The retired founder 3 starts with an erased data directory, or with DECLARE_RETIRED=1 is declared lost.
# Expected: the founders wait for replica 4, which their charter lists, and which holds an acknowledged yank.
# Got: they serve a log without that yank, and acknowledge another in it. The fork can outlast the return of replica 4.
# CONTROL=1 lets founder 2 crash after the entry that adds the learner.
import os
import shutil
import signal
import threading
import time

import log_replicas as log
from log_recovery import acknowledges_append, back_up_replica, finish_replacement, is_forked, restore_backup, serves_version


def kill_after_listing(replica, path, url):
    """Kills `replica` once its response for `path` contains `url`, or after 30 s."""
    deadline = time.monotonic() + 30
    while url.encode() not in log.send_request(replica.url + path)[1] and time.monotonic() < deadline:
        time.sleep(0.001)
    replica.stop_process()


def check_promise(devnet, remaining_attempt_count=4):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    restored, lagging, retired = founders
    back_up_replica(devnet, restored)
    new, keys = devnet.create_replica()
    path = "/v1/members" if log.IS_CONTROL else "/v1/known-amendments"
    # The restart makes it a follower.
    back_up_replica(devnet, lagging)
    killer = threading.Thread(target=kill_after_listing, args=(lagging, path, new.url))
    killer.start()
    new.start_process()
    devnet.submit_replacement(retired, new, keys)
    killer.join()
    finish_replacement(devnet, lagging)
    # The amendment holds the URL once, and so does each later membership entry.
    url_count = sum(each.read_bytes().count(new.url.encode()) for each in lagging.data_directory.glob("raft/*.segment"))
    if url_count != 1 and not log.IS_CONTROL:
        log.require(remaining_attempt_count, "founder 2 stored the entry that adds the learner in every attempt")
        devnet.remove_network()
        devnet.__init__()
        return check_promise(devnet, remaining_attempt_count - 1)
    retired.stop_process()
    log.append_advisory([restored, new], publisher, "first-log")
    # Replica 4 collects its commit statements within a second.
    time.sleep(3)
    new.process.send_signal(signal.SIGSTOP)
    restored.stop_process()
    restore_backup(restored)
    log.start_replicas([restored, lagging])
    if os.environ.get("DECLARE_RETIRED"):
        devnet.run_hearth("replica", "declare-lost", retired.replica_id, "--data-directory", restored.data_directory, check=False)
    else:
        shutil.rmtree(retired.data_directory)
        retired.start_process()
    has_forked = acknowledges_append(founders, publisher, "second-log", 25)
    has_first_yank = serves_version(lagging, "first-log")
    new.process.send_signal(signal.SIGCONT)
    time.sleep(30)
    states = {
        each.replica_id: "forked" if is_forked(each) else [version for version in ("first-log", "second-log") if serves_version(each, version)]
        for each in devnet.replicas
    }
    return not has_forked, f"without replica 4 the founders acknowledged a yank: {has_forked}, and served the earlier one: {has_first_yank}; 30 s after its return: {states}"


log.run_case(check_promise)
