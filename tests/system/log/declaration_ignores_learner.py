#!/usr/bin/env python3
# Promise: B2, L1, O6.
# Trigger: founder 3 is replaced by replica 4, and founder 2 stops before that replica starts.
#   Founder 1 is restored from a backup that precedes this. Founders
#   1 and 2 start while replica 4 is paused, and the operator follows their advice to declare the retired founder 3 lost.
# Expected: they acknowledge nothing, because the log that they hold lacks an acknowledged yank.
# Got: they acknowledge a yank in a second log, until replica 4 makes contact.
# CONTROL=1 keeps the disk of founder 1.
import signal

import log_replicas as log
from log_recovery import back_up_replica, declare_retired_replica, finish_replacement


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    back_up_replica(devnet, founders[0])
    new, keys = devnet.create_replica()
    devnet.submit_replacement(founders[2], new, keys)
    has_learner = log.wait_until(lambda: new.url.encode() in log.send_request(founders[1].url + "/v1/members")[1], 30)
    log.require(has_learner, "founder 2 does not list replica 4")
    founders[1].stop_process(signal.SIGTERM)
    new.start_process()
    finish_replacement(devnet, founders[1])
    return declare_retired_replica(devnet, founders, new, publisher)


log.run_case(check_promise)
