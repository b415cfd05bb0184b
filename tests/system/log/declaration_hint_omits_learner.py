#!/usr/bin/env python3
# Promise: O7 ("`declare-lost` is run once").
# Trigger: founder 3 is lost, and its replacement is submitted before replica 4 starts. Founders 1 and 2 restart, and the operator
#   runs the `declare-lost` command that the status names.
# Expected: the log resumes, and replica 4 becomes a voter once it starts.
# Got: the status names only replica 3. The command exits 0, and the log stays down until a second one names replica 4.
# CONTROL=1 submits the replacement after the restart.
import re
import time

import log_replicas as log
from log_recovery import acknowledges_append


def check_promise(devnet):
    *survivors, lost = log.start_grown_log(devnet, 3)
    publisher, (new, keys) = log.Publisher(devnet), devnet.create_replica()
    lost.stop_process()
    devnet.find_leader()
    if not log.IS_CONTROL:
        devnet.submit_replacement(lost, new, keys)
        log.require(log.wait_until(lambda: new.url.encode() in log.send_request(survivors[0].url + "/v1/members")[1], 30), "replica 4 is no learner")
    log.stop_replicas(survivors)
    log.start_replicas(survivors)
    time.sleep(5)
    declarations = []
    while len(declarations) < 3 and (hint := re.search(r"declare-lost ([\d ]+)", survivors[0].get_status().get("waiting_for") or "")):
        declarations.append(hint[1].split())
        devnet.run_hearth("replica", "declare-lost", *declarations[-1], "--data-directory", survivors[0].data_directory)
        acknowledges_append(survivors, publisher, "after-the-outage", 20)
    if log.IS_CONTROL:
        devnet.submit_replacement(lost, new, keys)
    new.start_process()
    devnet.wait_for_voters()
    return len(declarations) == 1, f"the log resumed after the declarations {declarations}"


log.run_case(check_promise)
