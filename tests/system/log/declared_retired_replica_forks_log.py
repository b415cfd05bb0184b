#!/usr/bin/env python3
# CI: required
# Promise: B2, L1, O6.
# Trigger: founder 3 is replaced by replica 4 just as founder 2 fails. Founder 1 is restored from a backup that precedes this. Founders
#   1 and 2 start while replica 4 is paused, and the operator follows their advice to declare the retired founder 3 lost.
# Expected: the replacement waits for founder 2. They acknowledge nothing, because the log that they hold lacks an acknowledged yank.
# Got: they acknowledge a yank in a second log, until replica 4 makes contact.
# CONTROL=1 keeps the disk of founder 1.
import log_replicas as log
from log_recovery import back_up_replica, declare_retired_replica, submit_missed_replacement


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    back_up_replica(devnet, founders[0])
    founders[1:] = sorted(founders[1:], key=lambda each: each is devnet.find_leader())
    new, keys = devnet.create_replica()
    new.start_process()
    submit_missed_replacement(devnet, founders[2], new, keys, founders[1])
    if not log.wait_until(lambda: new.get_status().get("voter_ids") == sorted(each.replica_id for each in devnet.replicas), 10):
        founders[1].start_process()
        devnet.wait_for_voters()
        founders[1].stop_process()
    return declare_retired_replica(devnet, founders, new, publisher)


log.run_case(check_promise)
