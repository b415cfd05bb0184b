#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: with volunteers' caches, the mirrors send each blob about once (M23, docs/caches.md).

Trigger: 200 machines, 33 for each of 6 honest caches, come online at once during a rebuild. That is a third of the 100 machines
for each cache of the shape `large`, and the mirrors' links are in its proportion too. Every cache already stores their 4 MB of inputs.
Expected: the mirrors send builders and caches less than 5 times those 4 MB.
CONTROL=1 spreads the same arrivals over 30 s.
"""
# Tier: timed

import shutil
import tempfile
from pathlib import Path

from harness import IS_CONTROL, exit_with_verdict, require
from rollout_workload import (
    GIGABIT_LINK_MBIT_S,
    HOME_LINKS_MBIT_S,
    BenchmarkRun,
    create_event,
    create_machine,
    create_operator,
    create_package,
    list_new_names,
    write_workload,
)

MACHINE_COUNT = 200
CACHE_COUNT = 6
OPERATOR_COUNT = 10
LIBRARY_COUNT = 8
LIBRARY_BYTES = 500_000
ARRIVAL_MS = 20_000
ARRIVAL_DURATION_MS = 30_000 if IS_CONTROL else 0

work_directory = Path(tempfile.mkdtemp())
runs = []


def create_workload():
    library_names = list_new_names("library", LIBRARY_COUNT)
    packages = [create_package("core"), *(create_package(name, ["core"], 100, LIBRARY_BYTES) for name in library_names)]
    packages += [create_package(f"program-{index}", library_names, 3000) for index in range(300)]
    operators = [create_operator(f"operator-{index}", [create_machine(f"stable-{index}", GIGABIT_LINK_MBIT_S)]) for index in range(OPERATOR_COUNT)]
    events = []
    for index in range(MACHINE_COUNT):
        name = f"machine-{index}"
        operators[index % OPERATOR_COUNT]["machines"].append(create_machine(name, HOME_LINKS_MBIT_S[index % 3]))
        events.append(create_event(0, "machine_offline", machine=name))
        events.append(create_event(ARRIVAL_MS + ARRIVAL_DURATION_MS * index / MACHINE_COUNT, "machine_online", machine=name))
    operators += [
        create_operator(f"volunteer-{index}", [create_machine(f"cache-{index}", GIGABIT_LINK_MBIT_S, serves_cache=True)]) for index in range(CACHE_COUNT)
    ]
    write_workload(work_directory / "workload", packages, operators, ["core"], 200 * CACHE_COUNT / 100, events)


def check_promise():
    create_workload()
    options = ["--policy", "three", "--replica-count", 1, "--scheduler-count", 1, "--host-count", 3]
    runs.append(run := BenchmarkRun(work_directory / "workload", work_directory / "run", options))
    run.wait_for_rebuild_start(120)
    report = require(run.read_report(240), "the benchmark wrote no report within 240 s")
    copy_count = report["mirror_egress_bytes"] / (LIBRARY_COUNT * LIBRARY_BYTES)
    observation = (
        f"the mirrors sent {copy_count:.1f} times the inputs' bytes, the rebuild took {report['all_p100_ms'] / 1000:.0f} s,"
        f" and requests to caches failed with {dict(run.count_cache_failures())}"
    )
    return copy_count < 5, observation


def clean_up():
    for run in runs:
        run.stop_processes()
    shutil.rmtree(work_directory, ignore_errors=True)


exit_with_verdict(check_promise, work_directory, clean_up)
