"""Runs scripts in their own namespaces, as many at a time as their cores allow."""

import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from scripts import TESTS_DIRECTORY, Cost, Script

TIMEOUT_SECONDS = 900
Outcome = TypeVar("Outcome")


@dataclass(frozen=True)
class Result:
    script: Script
    status: int
    cost: Cost
    log_path: Path

    @property
    def is_expected(self) -> bool:
        return self.status in self.script.expected_statuses

    def read_log_tail(self, line_count: int) -> str:
        lines = self.log_path.read_text(errors="replace").splitlines()[-line_count:]
        return "\n".join(line[:400] for line in lines)


def build_command(script: Script) -> list[str]:
    command = [
        "timeout",
        "--foreground",
        "--signal=KILL",
        str(TIMEOUT_SECONDS),
        str(TESTS_DIRECTORY / "runner/isolate"),
    ]
    if "host network" in script.needs:
        command.append("--host-network")
    if "two CPUs" in script.needs:
        command += ["taskset", "--cpu-list", ",".join(map(str, random.sample(sorted(os.sched_getaffinity(0)), 2)))]
    return [*command, str(script.path)]


def run_script(script: Script, log_path: Path) -> Result:
    # The name is short because scripts create Unix sockets below it.
    directory = tempfile.mkdtemp(prefix="", dir="/var/tmp" if "disk" in script.needs else None)
    # Some scripts run as an ordinary user.
    Path(directory).chmod(0o1777)
    environment = os.environ | {
        # Scripts replace their collections freely. A variable, unlike an option, also suits the released binaries.
        "HEARTH_ALLOW_REMOVALS": "true",
        "TMPDIR": directory,
        "PYTHONPATH": str(TESTS_DIRECTORY / "system/lib"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    start_time = time.monotonic()
    with log_path.open("wb") as log:
        process = subprocess.Popen(
            build_command(script),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd=TESTS_DIRECTORY.parent,
            env=environment,
        )
    _, wait_status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(wait_status)
    cost = Cost(time.monotonic() - start_time, usage.ru_utime + usage.ru_stime)
    subprocess.run(["rm", "-rf", "--one-file-system", directory], check=False)
    return Result(script, process.returncode, cost, log_path)


def schedule_scripts(
    scripts: Iterable[Script], run: Callable[[Script], Outcome], core_limit: int, job_limit: int
) -> Iterator[Outcome]:
    """Calls `run` for each script, longest first, and yields the outcomes as they finish.

    At most `job_limit` scripts run at once, and their cores add up to at most `core_limit`. A wider script runs alone.
    """
    running: dict[Future[Outcome], float] = {}

    def collect_outcomes() -> Iterator[Outcome]:
        for future in wait(running, return_when=FIRST_COMPLETED).done:
            del running[future]
            yield future.result()

    with ThreadPoolExecutor(job_limit) as executor:
        for script in sorted(scripts, key=lambda script: -script.cost.wall_seconds):
            while running and (len(running) == job_limit or sum(running.values()) + script.core_count > core_limit):
                yield from collect_outcomes()
            running[executor.submit(run, script)] = script.core_count
        while running:
            yield from collect_outcomes()
