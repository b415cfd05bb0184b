"""Runs and times `hearth` commands and HTTP requests, and prints one row for each."""

import http.client
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

HEARTH = os.path.abspath(os.environ["HEARTH"])
REPEAT_COUNT = 7
REQUEST_TIMEOUT_SECONDS = 60
RETRY_DELAY_SECONDS = 0.1
# Exit status 3 is an answer: the package is refused.
ANSWER_STATUSES = (0, 3)
HEADER = "median ms    max ms    CPU ms output kB"

timed_commands: list[str] = []


class Sample(NamedTuple):
    wall_seconds: float
    cpu_seconds: float
    output: bytes


def run_command(command: str) -> Sample:
    with tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
        start = time.perf_counter()
        process = subprocess.Popen([HEARTH, *command.split()], stdout=stdout, stderr=stderr)
        _, status, usage = os.wait4(process.pid, 0)
        wall_seconds = time.perf_counter() - start
        process.returncode = os.waitstatus_to_exitcode(status)
        if process.returncode not in ANSWER_STATUSES:
            stderr.seek(0)
            sys.exit(f"hearth {command}: {stderr.read().decode()}")
        stdout.seek(0)
        return Sample(wall_seconds, usage.ru_utime + usage.ru_stime, stdout.read())


def read_json(command: str) -> Any:
    return json.loads(run_command(f"--json {command}").output)


def send_request(method: str, url: str, body: bytes | None = None) -> Sample:
    """Repeats a request that exceeds a node's rate limit, and includes that wait in the time."""
    parts = urllib.parse.urlsplit(url)
    start = time.perf_counter()
    while True:
        connection = http.client.HTTPConnection(parts.netloc, timeout=REQUEST_TIMEOUT_SECONDS)
        connection.request(method, url.split(parts.netloc, 1)[1] or "/", body)
        response = connection.getresponse()
        output = response.read()
        wall_seconds = time.perf_counter() - start
        connection.close()
        if response.status != http.HTTPStatus.TOO_MANY_REQUESTS or wall_seconds > REQUEST_TIMEOUT_SECONDS:
            break
        time.sleep(RETRY_DELAY_SECONDS)
    if response.status != http.HTTPStatus.OK:
        sys.exit(f"{method} {url}: HTTP {response.status}: {output[:200]!r}")
    return Sample(wall_seconds, 0, output)


def print_timing(label: str, measure_once: Callable[[], Sample], repeat_count: int) -> bytes:
    """Returns the output of the last repetition."""
    samples = [measure_once() for _ in range(repeat_count)]
    wall_ms = [1000 * sample.wall_seconds for sample in samples]
    cpu_ms = 1000 * statistics.median(sample.cpu_seconds for sample in samples)
    kilobytes = max(len(sample.output) for sample in samples) // 1000
    label = re.sub("[0-9a-f]{32,}", "ID", label)
    print(f"{statistics.median(wall_ms):9.1f} {max(wall_ms):9.1f} {cpu_ms:9.0f} {kilobytes:9}  {label[:90]}", flush=True)
    return samples[-1].output


def time_command(command: str, note: str = "", repeat_count: int = REPEAT_COUNT) -> str:
    timed_commands.append(command)
    label = f"{note}: {command}" if note else command
    return print_timing(label, lambda: run_command(command), repeat_count).decode().strip()


def time_once(command: str, note: str = "") -> str:
    """Times a command whose repetition would do different work."""
    return time_command(command, f"once, {note}" if note else "once", 1)


def time_request(role: str, method: str, url: str, path: str, body: bytes | None = None) -> bytes:
    label = f"{role} {method} {path}" + (f" ({len(body)} bytes)" if body else "")
    return print_timing(label, lambda: send_request(method, url + path, body), REPEAT_COUNT)


def list_nodes(role: str) -> list[dict[str, Any]]:
    nodes = json.loads(Path("network/devnet.json").read_text())["nodes"]
    return [node for node in nodes if node["role"] == role]


def find_node(role: str) -> dict[str, Any]:
    """Returns the first node of `role` in the devnet."""
    return list_nodes(role)[0]
