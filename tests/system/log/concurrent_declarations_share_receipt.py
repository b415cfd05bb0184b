#!/usr/bin/env python3
# Promise: O7, and docs/recovery.md#what-to-do (`declare-lost` "fails, and has no effect, unless the replica reads it").
# Trigger: three of five replicas wait after an outage. `declare-lost 4` and `declare-lost 5` run concurrently on replica 1. Up to 8 outages.
#   A pause of that replica for 0.7 s makes the commands overlap.
# Expected: if both commands exit 0, the log resumes.
# Got: both exit 0, but one has taken the receipt of the other, and the log still waits for its replica.
# CONTROL=1 runs the commands sequentially.
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import log_replicas as log


def check_promise(devnet):
    replicas = list(log.start_grown_log(devnet, 5))

    def declare_lost(replica_id):
        return devnet.run_hearth("replica", "declare-lost", replica_id, "--data-directory", replicas[0].data_directory, check=False).returncode

    for outage_index in range(8):
        log.stop_replicas(replicas)
        log.start_replicas(replicas[:3])
        time.sleep(3.5)
        replicas[0].process.send_signal(signal.SIGSTOP)
        threading.Timer(0.7, replicas[0].process.send_signal, [signal.SIGCONT]).start()
        with ThreadPoolExecutor(1 if log.IS_CONTROL else 2) as executor:
            exit_statuses = list(executor.map(declare_lost, [4, 5]))
        if exit_statuses == [0, 0] and not log.wait_until(replicas[0].is_healthy, 20):
            return False, f"both commands exited 0 in outage {outage_index + 1}, but 20 s later replica 1 waits for {replicas[0].get_status()['waiting_for']}"
        log.start_replicas(replicas[3:])
        devnet.wait_for_health()
    return True, "the log resumed whenever both commands exited 0"


log.run_case(check_promise)
