#!/usr/bin/env python3
# Promise: B2, L1, O6.
# Trigger: founder 3 is replaced by replica 4. Founder 2 is restored to just before that, and founder 1 from an earlier
#   backup. The retired founder starts with an erased data directory, and founders 1 and 2 start while
#   they cannot connect to replica 4. That replica runs, and can connect to all of them. The operator runs no command.
# Expected: the founders learn of replica 4 from its offers while they listen, and wait for it.
# Got: they list its amendment, but serve a log without its acknowledged yank, and acknowledge another in it.
# PAUSE_NEW=1 also pauses replica 4, so that no offer arrives.
# CONTROL=1 lets the founders connect to replica 4.
import os
import shutil
import signal
import subprocess
import time

import log_replicas as log
from log_recovery import acknowledges_append, back_up_replica, finish_replacement, is_forked, restore_backup, serves_version, submit_missed_replacement


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    restored, lagging, retired = founders
    back_up_replica(devnet, restored)
    # The restart makes it a follower.
    back_up_replica(devnet, lagging)
    new, keys = devnet.create_replica()
    new.start_process()
    submit_missed_replacement(devnet, retired, new, keys, lagging)
    finish_replacement(devnet, lagging)
    retired.stop_process()
    log.append_advisory([restored, new], publisher, "first-log")
    # Replica 4 collects its commit statements within a second.
    time.sleep(3)
    restored.stop_process()
    restore_backup(restored)
    shutil.rmtree(retired.data_directory)
    rule = "" if log.IS_CONTROL else f"tcp dport {new.url.rpartition(':')[2]} reject with tcp reset;"
    subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain output {{ type filter hook output priority 0; {rule} }}; }}\n", text=True, check=True)
    if os.environ.get("PAUSE_NEW") and not log.IS_CONTROL:
        new.process.send_signal(signal.SIGSTOP)
    log.start_replicas(founders)
    has_offer = bool(log.wait_until(lambda: all(new.url.encode() in log.send_request(each.url + "/v1/known-amendments")[1] for each in founders), 2))
    is_acknowledged = acknowledges_append(founders, publisher, "second-log", 25)
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    new.process.send_signal(signal.SIGCONT)
    time.sleep(20)
    states = {
        each.replica_id: "forked" if is_forked(each) else [version for version in ("first-log", "second-log") if serves_version(each, version)]
        for each in devnet.replicas
    }
    expected = ["first-log", "second-log"] if is_acknowledged else ["first-log"]
    return all(each == expected for each in states.values()), f"the founders had the offer: {has_offer}, and acknowledged a yank: {is_acknowledged}; 20 s after the partition: {states}"


log.run_case(check_promise)
