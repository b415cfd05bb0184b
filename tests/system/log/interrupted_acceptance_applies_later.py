#!/usr/bin/env python3
# Promise: B2, L1, and docs/recovery.md#what-to-do (`--accept-data-loss` "fails, and declares nothing, unless a majority ... answers").
# Trigger: during an outage, replica 1 has lost its disk and is the only one that runs. The operator starts
#   `declare-lost 3 --accept-data-loss` on it, and aborts it with SIGINT while it waits. 15 s later replica 2 starts with its intact disk,
#   which lacks the last yank. Replica 3, which holds that yank, starts 8 s after it.
# Expected: the aborted command has no effect, and the log resumes with the yank.
# Got: replica 1 applies the abandoned override file when replica 2 answers, and the yank is lost.
# CONTROL=1 lets the command fail by its own timeout. SIGNAL=SIGKILL or SIGHUP replaces SIGINT.
import os
import shutil
import signal
import subprocess
import time

import log_replicas as log
from log_recovery import serves_version


def check_promise(devnet):
    replicas, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    wiped, lagging, current = replicas
    lagging.stop_process()
    log.append_advisory([wiped, current], publisher, "acknowledged")
    log.stop_replicas(replicas)
    shutil.rmtree(wiped.data_directory)
    log.start_replicas([wiped])
    # A background job of a shell inherits an ignored SIGINT.
    arguments = ["env", "--default-signal", "hearth", "replica", "declare-lost", "3", *devnet.list_acceptance_options(), "--data-directory", wiped.data_directory]
    command = subprocess.Popen(arguments)
    time.sleep(3)
    if not log.IS_CONTROL:
        command.send_signal(signal.Signals[os.environ.get("SIGNAL", "SIGINT")])
    log.require(command.wait(20) != 0, "the command succeeded without a majority")
    time.sleep(15)
    lagging.start_process()
    time.sleep(8)
    current.start_process()
    devnet.wait_for_health()
    log.append_advisory(replicas, publisher, "later")
    holder_ids = [each.replica_id for each in replicas if log.wait_until(lambda replica=each: serves_version(replica, "acknowledged"), 3)]
    epoch = wiped.get_status()["epoch"]
    return len(holder_ids) == 3, f"the command exited with {command.returncode}; the log is in epoch {epoch}, and replicas {holder_ids} serve the acknowledged yank"


log.run_case(check_promise)
