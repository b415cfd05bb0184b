#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: L18 (no single replica holds a client: after 500 ms of silence it also asks the next), L25.
# Trigger: one follower is paused. Another restarts without its index, and so copies a snapshot. That is repeated up to 20 times.
# Expected: each restart takes a few seconds.
# Got: the rows come from a random replica, with a timeout of 70 s and no second request. Two in five restarts wait that long.
# CONTROL=1 kills that follower instead.
import os
import shutil
import signal
import time

import log_replicas as log

RESTART_COUNT, TIMEOUT_SECONDS = 20, 45


def check_promise(devnet):
    replicas = log.start_log(devnet)
    leader = devnet.find_leader()
    replica, silent = next(pair for pair in zip(replicas, replicas[1:]) if leader not in pair)
    replica.config_path.write_text(replica.config_path.read_text() + "\n[options]\nmin_snapshot_lag = 20\n")
    os.kill(silent.pid, signal.SIGKILL if log.IS_CONTROL else signal.SIGSTOP)
    durations = []
    for _ in range(RESTART_COUNT):
        replica.stop_process()
        shutil.rmtree(replica.data_directory / "index")
        start_time = time.monotonic()
        replica.start_process()
        if not log.wait_until(replica.is_healthy, TIMEOUT_SECONDS):
            return False, f"after restarts of {durations} s, one has waited {TIMEOUT_SECONDS} s for {replica.get_status().get('waiting_for')}"
        durations.append(round(time.monotonic() - start_time))
    return True, f"the restarts took {durations} s"


log.run_case(check_promise)
