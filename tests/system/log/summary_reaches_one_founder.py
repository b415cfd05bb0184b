#!/usr/bin/env python3
# Promise: B2, L1, O6, and docs/consensus.md#the-recovery-rule (a recovery waits for a replica that a peer's summary lists).
# Trigger: that of ../log/erased_retired_replica_forks_log.py, but replica 4 can connect only to founder 2.
# Expected: the founders wait for replica 4, because founder 2 has its summary before any of them recovers.
# Got: founders 1 and 3 elect a leader, and acknowledge a yank in a log that lacks an acknowledged one.
# CONTROL=1 lets replica 4 connect to every founder. RESTART_NEW=1 also restarts replica 4.
import os
import shutil
import subprocess
import time

import log_replicas as log
from log_recovery import FIRST_GROUP_ID, acknowledges_append, back_up_replica, enable_partitions, finish_replacement, is_forked, restore_backup, serves_version, submit_missed_replacement


def check_promise(devnet):
    enable_partitions()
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
    time.sleep(3)
    restored.stop_process()
    restore_backup(restored)
    shutil.rmtree(retired.data_directory)
    rules = f"tcp dport {new.url.rpartition(':')[2]} reject with tcp reset;"
    for founder in [] if log.IS_CONTROL else [restored, retired]:
        rules += f" meta skgid {FIRST_GROUP_ID + new.replica_id} tcp dport {founder.url.rpartition(':')[2]} reject with tcp reset;"
    subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n", text=True, check=True)
    if os.environ.get("RESTART_NEW"):
        new.stop_process()
        new.start_process()
    log.start_replicas(founders)
    has_offer = bool(log.wait_until(lambda: all(new.url.encode() in log.send_request(each.url + "/v1/known-amendments")[1] for each in founders), 2.5))
    is_acknowledged = acknowledges_append(founders, publisher, "second-log", 25)
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    time.sleep(20)
    states = {
        each.replica_id: "forked" if is_forked(each) else [version for version in ("first-log", "second-log") if serves_version(each, version)]
        for each in devnet.replicas
    }
    expected = ["first-log", "second-log"] if is_acknowledged else ["first-log"]
    return all(each == expected for each in states.values()), f"all founders knew the amendment: {has_offer}, and acknowledged a yank: {is_acknowledged}; 20 s after the partition: {states}"


log.run_case(check_promise)
