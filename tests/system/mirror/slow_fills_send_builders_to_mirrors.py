#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: with volunteers' caches, the mirrors send each blob about once (M23), and a large change does not stall (B6).

Trigger: 200 machines come online over 20 s, and build 600 packages whose inputs are 48 MB that none of 6 honest caches has yet.
The mirrors' links are in the proportion of the shape `large` to its caches, and carry those 48 MB in 11 s.
Expected: the rebuild ends within 90 s, and the mirrors send less than 3 times the inputs' bytes.
CONTROL=1 lets the caches get the inputs during the setup.
CACHE_MBIT_S=800 shows that the caches' links are not the cause, and MIRROR_MBIT_S=120 has ten times the mirrors' links.
"""
# Tier: timed

import os
import shutil
import tempfile
from pathlib import Path

from harness import IS_CONTROL, exit_with_verdict, require, wait_until
from rollout_workload import (
    GIGABIT_LINK_MBIT_S,
    HOME_LINKS_MBIT_S,
    BenchmarkRun,
    create_event,
    create_machine,
    create_operator,
    create_package,
    parse_log_time,
    write_workload,
)

MACHINE_COUNT = 200
CACHE_COUNT = 6
OPERATOR_COUNT = 10
LIBRARY_COUNT = 96
LIBRARY_BYTES = 500_000
PROGRAM_COUNT = 600
INPUT_COUNT = 8
CACHE_MBIT_S = float(os.environ.get("CACHE_MBIT_S", "200"))
MIRROR_MBIT_S = float(os.environ.get("MIRROR_MBIT_S", 200 * CACHE_COUNT / 100))
TIMEOUT_SECONDS = 90

work_directory = Path(tempfile.mkdtemp())
runs = []


def create_workload():
    library_names = [f"library-{index}" for index in range(LIBRARY_COUNT)]
    packages = [create_package("core"), *(create_package(name, [], 100, LIBRARY_BYTES) for name in library_names)]
    for index in range(PROGRAM_COUNT):
        start = index * (LIBRARY_COUNT - INPUT_COUNT + 1) // PROGRAM_COUNT
        packages.append(create_package(f"program-{index}", ["core", *library_names[start : start + INPUT_COUNT]], 1000))
    operators = [create_operator(f"operator-{index}", [create_machine(f"stable-{index}", GIGABIT_LINK_MBIT_S, 2)]) for index in range(OPERATOR_COUNT)]
    events = []

    def delay_machine(name, online_ms):
        events.append(create_event(0, "machine_offline", machine=name) | {"phase": "setup"})
        events.append(create_event(online_ms, "machine_online", machine=name))

    for index in range(MACHINE_COUNT):
        operators[index % OPERATOR_COUNT]["machines"].append(create_machine(f"machine-{index}", HOME_LINKS_MBIT_S[index % 3]))
        delay_machine(f"machine-{index}", 1000 + 20_000 * index / MACHINE_COUNT)
    for index in range(CACHE_COUNT):
        operators.append(create_operator(f"volunteer-{index}", [create_machine(f"cache-{index}", (CACHE_MBIT_S, CACHE_MBIT_S), serves_cache=True)]))
        if not IS_CONTROL:
            delay_machine(f"cache-{index}", 0)
    write_workload(work_directory / "workload", packages, operators, ["core"], MIRROR_MBIT_S, events)


def check_promise():
    create_workload()
    options = ["--policy", "three", "--replica-count", 1, "--scheduler-count", 1, "--host-count", 3, "--setup-time-factor", 0.02]
    runs.append(run := BenchmarkRun(work_directory / "workload", work_directory / "run", options))
    run.wait_for_rebuild_start(200)
    has_ended = wait_until(run.has_rebuild_ended, TIMEOUT_SECONDS, 0.5)
    failures = f"requests to caches failed with {dict(run.count_cache_failures())}"
    if not has_ended:
        run_count = sum("finished a run" in line and parse_log_time(line) > run.rebuild_start_time for line in run.read_log_lines())
        cached_megabytes = sum(size for size, _ in run.list_cached_blobs().values()) / 1e6
        return False, f"after {TIMEOUT_SECONDS} s, {run_count} of {3 * PROGRAM_COUNT} runs had finished, the caches had {cached_megabytes:.0f} of 48 MB, and {failures}"
    report = require(run.read_report(120), "the benchmark wrote no report")
    copy_count = report["mirror_egress_bytes"] / (LIBRARY_COUNT * LIBRARY_BYTES)
    return copy_count < 3, f"the rebuild took {report['all_p100_ms'] / 1000:.0f} s, the mirrors sent {copy_count:.1f} times the inputs' bytes, and {failures}"


def clean_up():
    for run in runs:
        run.stop_processes()
    shutil.rmtree(work_directory, ignore_errors=True)


exit_with_verdict(check_promise, work_directory, clean_up)
