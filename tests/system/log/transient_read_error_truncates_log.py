#!/usr/bin/env python3
# CI: required
# Promise: O1, O6 (only a majority of empty or corrupt disks stops the log), L10 ("An I/O error ends the process").
# Trigger: after an outage of all five, the first read of the segment fails once with EIO on three replicas (injected by strace),
#   as while network storage reconnects. Every byte on the disks is intact. All five then start without a fault.
# Expected: the log returns.
# Got: each of the three has moved its intact segment to `damaged/`, and the log waits for `--accept-data-loss`.
# CONTROL=1 injects the error on two replicas.
import os
import signal
from pathlib import Path

from log_devnet import IS_CONTROL, require, run_case, wait_until
from log_replicas import start_log, start_replicas, stop_replicas


def start_with_read_error(replica):
    segment = next(replica.data_directory.glob("raft/*.segment"))
    replica.start_process(("strace", "-f", "-qq", "-o", os.devnull, "-P", segment, "-e", "trace=read", "-e", "inject=read:error=EIO:when=1"))
    require(wait_until(lambda: replica.get_status() or not replica.is_running(), 30), "the replica neither listens nor exits")
    if replica.is_running():
        os.kill(int(Path(f"/proc/{replica.pid}/task/{replica.pid}/children").read_text()), signal.SIGKILL)
        replica.process.wait()


def check_promise(devnet):
    replicas = start_log(devnet)
    stop_replicas(replicas)
    for replica in replicas[: 2 if IS_CONTROL else 3]:
        start_with_read_error(replica)
    start_replicas(replicas)
    has_returned = bool(wait_until(lambda: all(replica.is_healthy() for replica in replicas), 20))
    return has_returned, f"replica 1 waits for {replicas[0].get_status().get('waiting_for')}"


run_case(check_promise)
