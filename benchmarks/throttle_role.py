#!/usr/bin/env python3
"""Gives one role a third of the CPU time that it uses in a rebuild, and prints the rebuild's pace.

It starts COMMAND, a `hearth-bench run` on this machine. The role's nodes are first measured, then
paused whenever they exceed their budget, and then left alone again.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

SAMPLE_SECONDS = 5
PERIOD_SECONDS = 0.002
OVERLOAD_FACTOR = 3


def list_nodes(driver_pid: int, role: str) -> dict[int, Path]:
    """Returns the configuration file of each node of `role`, by process id."""
    nodes = {}
    for children in Path(f"/proc/{driver_pid}/task").glob("*/children"):
        for pid in children.read_text().split():
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if arguments[2:4] == ["node", role]:
                nodes[int(pid)] = Path(arguments[arguments.index("--config") + 1])
    return nodes


def read_cpu_seconds(pid: int) -> float:
    # The clock id that clock_getcpuclockid(3) returns.
    return time.clock_gettime(~pid << 3 | 2)


def read_memory_megabytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1000


def throttle_process(pid: int, core_count: float, seconds: float) -> None:
    budget, used, last_time = 0.0, read_cpu_seconds(pid), time.monotonic()
    end_time = last_time + seconds
    try:
        while (now := time.monotonic()) < end_time:
            total = read_cpu_seconds(pid)
            budget = min(budget + (now - last_time) * core_count - (total - used), 0.01)
            used, last_time = total, now
            os.kill(pid, signal.SIGCONT if budget > 0 else signal.SIGSTOP)
            time.sleep(PERIOD_SECONDS)
    finally:
        os.kill(pid, signal.SIGCONT)


def report_phase(name: str, seconds: int, address: str, pids: list[int]) -> list[float]:
    """Prints samples for `seconds`, and returns the cores that each of `pids` used."""

    def fetch_log_size() -> int:
        with urllib.request.urlopen(f"http://{address}/v1/status", timeout=60) as response:
            return int(json.load(response)["log_size"])

    started_at, earlier_cpu = time.monotonic(), [read_cpu_seconds(pid) for pid in pids]
    rates, megabytes, size, sampled_at = [], 0, fetch_log_size(), time.monotonic()
    while time.monotonic() < started_at + seconds:
        time.sleep(SAMPLE_SECONDS)
        new_size, now = fetch_log_size(), time.monotonic()
        rates.append(round((new_size - size) / (now - sampled_at)))
        size, sampled_at = new_size, now
        megabytes = max(megabytes, *map(read_memory_megabytes, pids))
    elapsed = time.monotonic() - started_at
    cores = [(read_cpu_seconds(pid) - cpu) / elapsed for pid, cpu in zip(pids, earlier_cpu, strict=True)]
    print(f"{name}: entries/s {rates}, cores {[round(each, 3) for each in cores]}, {megabytes} MB", flush=True)
    return cores


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--delay", type=int, default=10, help="the seconds of the rebuild before the first role")
    parser.add_argument("--seconds", type=int, default=30, help="how long the role is throttled")
    parser.add_argument("roles", help="any of log, scheduler and mirror, with commas; one after another")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    with subprocess.Popen(options.command, stderr=subprocess.PIPE, text=True) as driver:
        assert driver.stderr is not None
        if not any("the rebuild phase starts" in line for line in driver.stderr):
            sys.exit(f"{options.command[0]} ended with status {driver.wait()} before its rebuild")
        threading.Thread(target=sys.stderr.writelines, args=(driver.stderr,), daemon=True).start()
        time.sleep(options.delay)
        address = tomllib.loads(next(iter(list_nodes(driver.pid, "log").values())).read_text())["listen"]
        for role in options.roles.split(","):
            pids = list(list_nodes(driver.pid, role))
            # Every node gets the same budget, so that a handover gains nothing.
            budget = max(report_phase(f"{role} before", 2 * SAMPLE_SECONDS, address, pids)) / OVERLOAD_FACTOR
            for pid in pids:
                threading.Thread(target=throttle_process, args=(pid, budget, options.seconds)).start()
            report_phase(f"{role} throttled", options.seconds, address, pids)
            report_phase(f"{role} after", 3 * SAMPLE_SECONDS, address, pids)
        return driver.wait()


if __name__ == "__main__":
    sys.exit(main())
