#!/usr/bin/env python3
# Promise: O7, and docs/recovery.md#what-to-do (a `declare-lost` that fails "has no effect").
# Trigger: two of three replicas wait after an outage. `declare-lost 3` and `declare-lost 3 --accept-data-loss` run concurrently on replica 1.
#   Up to 8 outages.
#   A pause of that replica for 0.7 s makes the commands overlap.
# Expected: a new epoch starts exactly if the second command exits 0.
# Got: it takes the receipt of the first command and exits 0, although no epoch starts.
# CONTROL=1 runs the commands sequentially.
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import log_replicas as log


def check_promise(devnet):
    replicas = list(log.start_grown_log(devnet, 3))

    def declare_lost(options):
        return devnet.run_hearth("replica", "declare-lost", 3, *options, "--data-directory", replicas[0].data_directory, check=False)

    for outage_index in range(8):
        previous_epoch = replicas[0].get_status()["epoch"]
        log.stop_replicas(replicas)
        log.start_replicas(replicas[:2])
        time.sleep(4)
        replicas[0].process.send_signal(signal.SIGSTOP)
        threading.Timer(0.7, replicas[0].process.send_signal, [signal.SIGCONT]).start()
        with ThreadPoolExecutor(1 if log.IS_CONTROL else 2) as executor:
            _, result = executor.map(declare_lost, [[], devnet.list_acceptance_options()])
        replicas[2].start_process()
        devnet.wait_for_health()
        has_new_epoch = replicas[0].get_status()["epoch"] > previous_epoch
        if has_new_epoch != (result.returncode == 0):
            return False, f"outage {outage_index + 1} started a new epoch: {has_new_epoch}, but --accept-data-loss exited {result.returncode}: {result.stderr}"
    return True, "each exit status of --accept-data-loss matched its effect"


log.run_case(check_promise)
