#!/usr/bin/env python3
# Promise: U3 (`--wait` exits 4 at `--timeout`).
# Trigger: a majority of the replicas is paused before `status --wait --timeout 2` starts.
# Expected: it exits 4 within 10 s.
# Got: its first request, which selects the release, is not covered by the timeout.
# CONTROL=1 pauses no replica.
import os
import signal
import time

import log_replicas as log


def check_promise(devnet):
    replicas = log.start_log(devnet)
    devnet.publish_package("tool")
    for replica in [] if log.IS_CONTROL else replicas[2:]:
        os.kill(replica.pid, signal.SIGSTOP)
    start_time = time.monotonic()
    result = devnet.run_hearth("status", "--channel", "staging", "--wait", "--timeout", 2, check=False)
    duration_seconds = time.monotonic() - start_time
    return result.returncode == 4 and duration_seconds < 10, f"status exits {result.returncode} after {duration_seconds:.0f} s: {result.stderr}"


log.run_case(check_promise)
