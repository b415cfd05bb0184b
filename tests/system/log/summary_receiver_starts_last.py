#!/usr/bin/env python3
# Promise: B2, L1, O6, and docs/recovery.md#forks (a starting replica "listens for 3 s, so it learns of the later members before it ... resumes a log").
# Trigger: that of ../log/summary_reaches_one_founder.py, but founder 2, the only one that replica 4 can connect to, starts 5 s after the others.
#   Replica 4 can connect to it from 1 s after its start, which is within its 3 s of listening.
# Expected: the founders wait for replica 4.
# Got: founders 1 and 3 copy the empty summary of founder 2 at once, and acknowledge a yank in a log that lacks an acknowledged one.
# CONTROL=1 starts all founders together. LINK_DELAY_SECONDS=0 permits the connection from the start, which leaves a race with the offers.
import os
import shutil
import subprocess
import time

import log_replicas as log
from log_recovery import FIRST_GROUP_ID, acknowledges_append, back_up_replica, enable_partitions, finish_replacement, is_forked, restore_backup, serves_version, submit_missed_replacement


def restrict_connections(replica, unreachable_replicas):
    """Rejects every connection to `replica`, and those from it to `unreachable_replicas`."""
    matches = [f"tcp dport {replica.url.rpartition(':')[2]}"]
    matches += [f"meta skgid {FIRST_GROUP_ID + replica.replica_id} tcp dport {each.url.rpartition(':')[2]}" for each in unreachable_replicas]
    rules = "add table inet cut; add chain inet cut output { type filter hook output priority 0; }; flush table inet cut\n"
    rules += "".join(f"add rule inet cut output {each} reject with tcp reset\n" for each in matches)
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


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
    restrict_connections(new, founders)
    log.start_replicas([restored, retired])
    time.sleep(0 if log.IS_CONTROL else 5)
    if delay_seconds := float(os.environ.get("LINK_DELAY_SECONDS", "1")):
        lagging.start_process()
        time.sleep(delay_seconds)
    restrict_connections(new, [restored, retired])
    if not delay_seconds:
        lagging.start_process()
    has_offer = bool(log.wait_until(lambda: new.url.encode() in log.send_request(lagging.url + "/v1/known-amendments")[1], 1.5))
    is_acknowledged = acknowledges_append(founders, publisher, "second-log", 25)
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    time.sleep(20)
    states = {
        each.replica_id: "forked" if is_forked(each) else [version for version in ("first-log", "second-log") if serves_version(each, version)]
        for each in devnet.replicas
    }
    expected = ["first-log", "second-log"] if is_acknowledged else ["first-log"]
    return all(each == expected for each in states.values()), f"founder 2 knew the amendment: {has_offer}; the founders acknowledged a yank: {is_acknowledged}; 20 s after the partition: {states}"


log.run_case(check_promise)
