#!/usr/bin/env python3
# Promise: L5 (a read without `min_size` is linearizable, or gets 503), O7 (safe if the replica returns).
# Trigger: a follower is paused, the other four lose their disks, and the operator runs `declare-lost ID --accept-data-loss`.
#   The former leader leads again. The follower continues, and its peers cannot dial it. Needs nft.
# Expected: it answers 503 until it serves the new log.
# Got: its abandoned entries satisfy the read index of the new epoch, so it answers linearizable reads from them.
# CONTROL=1 restarts the follower first.
import os
import shutil
import signal
import subprocess
import time

from log_devnet import IS_CONTROL, Publisher, require, run_case, send_request, wait_until
from log_replicas import append_advisory, start_log, stop_replicas

GROUP_ID = 20001


def set_rules(*matches):
    rules = "".join(f"{match} reject with tcp reset\n" for match in matches)
    script = f"table inet cut {{}}\nflush table inet cut\ntable inet cut {{\nchain cut {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_promise(devnet):
    replicas = start_log(devnet)
    publisher, leader = Publisher(devnet), devnet.find_leader()
    absent = next(replica for replica in replicas if replica is not leader)
    others = devnet.replicas = [replica for replica in replicas if replica is not absent]
    os.kill(absent.pid, signal.SIGSTOP)
    stop_replicas(others)
    set_rules(f"meta skgid {GROUP_ID} tcp dport {absent.url.rsplit(':', 1)[1]}")
    for replica in others:
        shutil.rmtree(replica.data_directory)
        replica.start_process(("setpriv", f"--regid={GROUP_ID}", "--clear-groups"))
    require(wait_until(lambda: all(replica.get_status() for replica in others), 30), "a replica does not listen")
    devnet.accept_loss(others[0], absent.replica_id)
    devnet.wait_for_health()
    for _ in range(30):
        if (current := devnet.find_leader()) is leader:
            break
        os.kill(current.pid, signal.SIGSTOP)
        time.sleep(2.5)
        os.kill(current.pid, signal.SIGCONT)
        time.sleep(0.5)
    require(devnet.find_leader() is leader, "the former leader was not elected")
    expected_size = append_advisory(others, publisher, "after-the-loss") + 1
    if IS_CONTROL:
        absent.stop_process()
        absent.start_process()
    os.kill(absent.pid, signal.SIGCONT)
    time.sleep(8)
    code, body = send_request(absent.url + "/v1/size")
    size, is_healthy = int.from_bytes(body, "little") if code == 200 else None, absent.is_healthy()
    set_rules()
    return size in (None, expected_size), f"the log has {expected_size} leaves; after 8 s the follower answers {size}; healthy: {is_healthy}"


run_case(check_promise)
