#!/usr/bin/env python3
"""Usage: large_release.py HEARTH_BENCH WORKLOAD WORK_DIRECTORY [RUN_OPTION...]

Publishes the workload's base release, and its change 45 s later, while the base is being built.
Prints as JSON, for each release: the delays of confirmations and of the dispatchers, and the time
until the core package is opened. Then the time of `status`, each node's heap, and the time until
the next draw after the planner and the log's leader are paused together.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

PROGRAM, WORKLOAD, WORK_DIRECTORY, *RUN_OPTIONS = sys.argv[1:]
SCHEDULERS, REPLICAS = ([f"{role}-{index}" for index in range(3)] for role in ("scheduler", "log"))
CHANNEL = "maintainer"
CHANGE_DELAY_MS = 45_000
STEP_TIMEOUT_SECONDS = 200
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_body(node: str, path: str, body: bytes | None = None, timeout_seconds: float = 1) -> bytes | None:
    """Returns None after an error."""
    try:
        address = tomllib.loads(Path(WORK_DIRECTORY, "network/nodes", node, "config.toml").read_text())["listen"]
        return bytes(OPENER.open(f"http://{address}{path}", body, timeout_seconds).read())
    except (OSError, KeyError):
        return None


def fetch_json(node: str, path: str) -> Any:
    return json.loads(fetch_body(node, path) or "{}")


def read_metric(node: str, name: str) -> float:
    lines = (fetch_body(node, "/metrics") or b"").decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def count_started_runs(nodes: list[str]) -> float:
    return sum(read_metric(node, "hearth_scheduler_started_runs") for node in nodes)


def encode_string(text: str) -> bytes:
    return len(text).to_bytes(4, "little") + text.encode()


def find_process_id(node: str) -> int:
    pattern = f"{WORK_DIRECTORY}/network/nodes/{node}/"
    return next(int(path.parent.name) for path in Path("/proc").glob("[0-9]*/cmdline") if pattern in path.read_text())


def wait_until(predicate: Callable[[], object], interval_seconds: float = 0.02) -> float:
    """Returns the seconds until `predicate` holds."""
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time > STEP_TIMEOUT_SECONDS:
            raise TimeoutError(f"a step took over {STEP_TIMEOUT_SECONDS} s")
        time.sleep(interval_seconds)
    return round(time.monotonic() - start_time, 3)


def fetch_core_status(sequence: int) -> Any:
    """Returns the report on the package `core`, or None before the release."""
    query = b"\1" + sequence.to_bytes(8, "little") + b"\1" + encode_string("core") + b"\0"
    body = fetch_body(REPLICAS[0], "/v1/release-status", os.urandom(16) + encode_string(CHANNEL) + query + b"\0", 60) or b""
    start = body.find(b'{"Ok":')
    return json.JSONDecoder().raw_decode(body[start:].decode(errors="replace"))[0]["Ok"]["status"] if start >= 0 else None


def wait_for_status(sequence: int, predicate: Callable[[Any], object]) -> float:
    return wait_until(lambda: (status := fetch_core_status(sequence)) and predicate(status), 0.2)


def request_confirmation(node: str) -> bytes | None:
    body = os.urandom(16) + b"\0" + encode_string(CHANNEL) + b"\0" + encode_string("x86_64-linux") + bytes(8)
    return fetch_body(node, "/v1/confirm", body, 60)


def sample_delays(send_request: Callable[[str], bytes | None], node: str, delays: list[float], stop_event: threading.Event) -> None:
    """Appends the time until each successful `send_request`."""
    while not stop_event.wait(0.01):
        delays.append(wait_until(lambda: send_request(node) is not None or stop_event.is_set()))


def summarize_delays(delays: list[float]) -> dict[str, float]:
    delays = sorted(delays) or [0]
    return {"count": len(delays), "p50": delays[len(delays) // 2], "p99": delays[len(delays) * 99 // 100], "max": delays[-1]}


def measure_release(sequence: int, report: dict[str, Any]) -> None:
    wait_until(lambda: all(request_confirmation(node) for node in REPLICAS) and all(fetch_body(node, "/health") for node in SCHEDULERS))
    stop_event = threading.Event()
    # The list of machines is answered by the thread that answers polls.
    probes = {"confirmation": (request_confirmation, REPLICAS), "poll": (lambda node: fetch_body(node, "/v1/machines", None, 60), SCHEDULERS)}
    delays: dict[str, list[float]] = {name: [] for name in probes}
    for name, (send_request, nodes) in probes.items():
        for node in nodes:
            threading.Thread(target=sample_delays, args=(send_request, node, delays[name], stop_event), daemon=True).start()
    wait_for_status(sequence, bool)
    for name in probes:
        report[f"upload_{name}"] = summarize_delays(delays[name])
        delays[name].clear()
    start_time = time.monotonic()
    report["opened_seconds"] = wait_for_status(sequence, lambda status: status["package"]["status"] != "waiting")
    if sequence == 1:
        wait_until(lambda: count_started_runs(SCHEDULERS))
        report["first_run_seconds"] = round(time.monotonic() - start_time, 1)
    wait_for_status(sequence, lambda status: not status.get("is_pending"))
    report["applied_seconds"] = round(time.monotonic() - start_time, 1)
    stop_event.set()
    for name in probes:
        report[name] = summarize_delays(delays[name])


def measure_peak(report: dict[str, Any]) -> None:
    wait_until(lambda: any(fetch_json(node, "/v1/status").get("open_action_count", 0) > 1_000 for node in SCHEDULERS))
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


def write_workload(directory: str) -> None:
    """Copies the workload with its change in the setup phase, and without other events."""
    shutil.copytree(WORKLOAD, directory, dirs_exist_ok=True)
    path = Path(directory, "events.jsonl")
    base, change = (event for event in map(json.loads, path.read_text().splitlines()) if event["type"] == "submit")
    change |= {"phase": "setup", "at_ms": CHANGE_DELAY_MS, "supersedes": base["revision"]}
    path.write_text(f"{json.dumps(base)}\n{json.dumps(change)}\n")


with tempfile.TemporaryDirectory() as workload_directory:
    write_workload(workload_directory)
    options = ["--policy", "three", "--replica-count", "3", "--work-directory", WORK_DIRECTORY, *RUN_OPTIONS]
    driver = subprocess.Popen([PROGRAM, "run", workload_directory, *options], stdout=subprocess.DEVNULL)
    result: dict[str, Any] = {"base": {}, "change": {}}
    try:
        measure_release(1, result["base"])
        measure_release(2, result["change"])
        measure_peak(result)
    finally:
        driver.kill()
        print(json.dumps(result))
