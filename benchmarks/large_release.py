#!/usr/bin/env python3
"""Usage: large_release.py HEARTH_BENCH WORKLOAD WORK_DIRECTORY [RUN_OPTION...]

Starts the workload's first release, and prints as JSON: the slowest confirmation and the slowest
poll during it, the time until its first run, each node's memory, the time of `status`, and how
long no run starts after the planner and the log's leader are paused together.
"""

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

PROGRAM, WORKLOAD, WORK_DIRECTORY, *RUN_OPTIONS = sys.argv[1:]
SCHEDULERS, REPLICAS = ([f"{role}-{index}" for index in range(3)] for role in ("scheduler", "log"))
CHANNEL = "maintainer"
STEP_TIMEOUT_SECONDS = 200
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_body(node, path, body=None, timeout_seconds=1):
    """Returns None after an error."""
    try:
        address = tomllib.loads(Path(WORK_DIRECTORY, "network/nodes", node, "config.toml").read_text())["listen"]
        return OPENER.open(f"http://{address}{path}", body, timeout_seconds).read()
    except (OSError, KeyError):
        return None


def fetch_json(node, path):
    return json.loads(fetch_body(node, path) or "{}")


def read_metric(node, name):
    lines = (fetch_body(node, "/metrics") or b"").decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def count_started_runs(nodes):
    return sum(read_metric(node, "hearth_scheduler_started_runs") for node in nodes)


def encode_string(text):
    return len(text).to_bytes(4, "little") + text.encode()


def find_process_id(node):
    pattern = f"{WORK_DIRECTORY}/network/nodes/{node}/"
    return next(int(path.parent.name) for path in Path("/proc").glob("[0-9]*/cmdline") if pattern in path.read_text())


def wait_until(predicate):
    """Returns the seconds until `predicate` holds."""
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time > STEP_TIMEOUT_SECONDS:
            raise TimeoutError(f"a step took over {STEP_TIMEOUT_SECONDS} s")
        time.sleep(0.02)
    return round(time.monotonic() - start_time, 2)


def fetch_status():
    body = fetch_body(REPLICAS[0], "/v1/release-progress", encode_string(CHANNEL) + bytes(3), 60)
    return json.loads(body[8:]).get("Ok", {}).get("status") if body else None


def request_confirmation(node):
    body = os.urandom(16) + b"\0" + encode_string(CHANNEL) + b"\0" + encode_string("x86_64-linux") + bytes(8)
    return fetch_body(node, "/v1/confirm", body, 60)


def sample_delays(send_request, node, delays, stop_event):
    """Appends the time until each successful `send_request`."""
    while not stop_event.wait(0.01):
        delays.append(wait_until(lambda: send_request(node) is not None or stop_event.is_set()))


def summarize_delays(delays):
    delays = sorted(delays)
    return {"count": len(delays), "p50": delays[len(delays) // 2], "p99": delays[len(delays) * 99 // 100], "max": delays[-1]}


def measure_release(report):
    wait_until(lambda: all(request_confirmation(node) for node in REPLICAS) and all(fetch_body(node, "/health") for node in SCHEDULERS))
    stop_event = threading.Event()
    # The list of machines is answered by the thread that answers polls.
    probes = {"confirmation": (request_confirmation, REPLICAS), "poll": (lambda node: fetch_body(node, "/v1/machines", None, 60), SCHEDULERS)}
    delays = {name: [] for name in probes}
    for name, (send_request, nodes) in probes.items():
        for node in nodes:
            threading.Thread(target=sample_delays, args=(send_request, node, delays[name], stop_event), daemon=True).start()
    report["upload_seconds"] = wait_until(lambda: CHANNEL.encode() in (fetch_body(REPLICAS[0], "/v1/state") or b"") and fetch_status())
    for name in probes:
        report[f"upload_{name}_seconds"] = summarize_delays(delays[name])
        delays[name].clear()
    report["first_run_seconds"] = wait_until(lambda: count_started_runs(SCHEDULERS))
    report["applied_seconds"] = report["first_run_seconds"] + wait_until(lambda: not (fetch_status() or {"is_pending": True}).get("is_pending"))
    stop_event.set()
    for name in probes:
        report[f"{name}_seconds"] = summarize_delays(delays[name] or [0])


def measure_peak(report):
    time.sleep(10)
    command = [PROGRAM, "hearth", "status", "--trust-file", f"{WORK_DIRECTORY}/network/trust.toml", "--channel", CHANNEL]
    report["status_seconds"] = [wait_until(lambda: subprocess.run(command, stdout=subprocess.DEVNULL, check=True)) for _ in range(3)]
    report["heap_mb"] = {}
    for node in [*SCHEDULERS, *REPLICAS, "mirror-0"]:
        lines = Path(f"/proc/{find_process_id(node)}/status").read_text().splitlines()
        report["heap_mb"][node] = next(int(line.split()[1]) // 1000 for line in lines if line.startswith("RssAnon"))
    planner = next(node for node in SCHEDULERS if fetch_json(node, "/v1/status").get("is_planner"))
    leader = next(node for node in REPLICAS if fetch_json(node, "/v1/status").get("role") == "leader")
    survivors = [node for node in SCHEDULERS if node != planner]
    # The benchmark's driver ends if a node exits, so the nodes are paused.
    paused_ids = [find_process_id(node) for node in (planner, leader)]
    for process_id in paused_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        report["takeover_seconds"] = wait_until(lambda: any(fetch_json(node, "/v1/status").get("is_planner") for node in survivors))
        report["next_schedule_seconds"] = report["takeover_seconds"] + wait_until(
            lambda: any(read_metric(node, "hearth_scheduler_scheduled_actions") for node in survivors)
        )
    finally:
        for process_id in paused_ids:
            os.kill(process_id, signal.SIGCONT)


def main():
    command = [PROGRAM, "run", WORKLOAD, "--policy", "three", "--replica-count", "3", "--work-directory", WORK_DIRECTORY, *RUN_OPTIONS]
    driver = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    report = {}
    try:
        measure_release(report)
        measure_peak(report)
    finally:
        driver.kill()
        print(json.dumps(report))


main()
