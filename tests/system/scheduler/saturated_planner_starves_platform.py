#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: scheduling of a large change does not stall or starve other work (B6, S3).

Trigger: one release rebuilds 4,000 packages on each of two platforms with equal fleets, while the planner's thread is
saturated, as it is in the shape `large`. The script saturates it by limiting that thread to 2% of a core.
Expected: while both platforms have ready actions, each gets at least 35% of the runs.
CONTROL=1 does not limit the thread. SECOND_PLATFORM=xtensa-linux shows that the order of the platforms' names decides.
"""
# Tier: timed

import os
import shutil
import tempfile
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, exit_with_verdict, require, wait_until
from rollout_workload import (
    BenchmarkRun,
    create_machine,
    create_operator,
    create_package,
    limit_planner_thread,
    parse_log_time,
    read_metrics,
    write_workload,
)

PLATFORMS = ["x86_64-linux", os.environ.get("SECOND_PLATFORM", "aarch64-linux")]
PACKAGE_COUNT = 4000
CORE_SHARE = float(os.environ.get("CORE_SHARE", "0.02"))
# The runs that are queued or running when the limit starts: 3.5 for each of a platform's 1,000 slots.
ADMITTED_RUN_COUNT = 3500
SAMPLE_RUN_COUNT = 4000

work_directory = Path(tempfile.mkdtemp())
stop_event = threading.Event()
runs = []


def create_workload():
    packages = []
    for index, platform in enumerate(PLATFORMS):
        packages.append(create_package(f"core-p{index}", platform=platform))
        packages += [create_package(f"program-p{index}-{number}", [f"core-p{index}"], 5000, platform=platform) for number in range(PACKAGE_COUNT)]
    operators = [
        create_operator(f"operator-{number}", [create_machine(f"machine-{number}-{platform}", slots=20, platform=platform) for platform in PLATFORMS])
        for number in range(50)
    ]
    write_workload(work_directory / "workload", packages, operators, ["core-p0", "core-p1"])


def list_finished_runs(run, start_time):
    """Returns the platform index of each run that builders have finished since `start_time`, in order."""
    lines = (line for line in run.read_log_lines() if "finished a run" in line and "package=program-p" in line)
    return [int(line.split("package=program-p")[1][0]) for line in lines if parse_log_time(line) > start_time]


def check_promise():
    create_workload()
    options = ["--policy", "three", "--replica-count", 1, "--scheduler-count", 1, "--mirror-count", 1, "--host-count", 3]
    runs.append(run := BenchmarkRun(work_directory / "workload", work_directory / "run", options))
    run.wait_for_rebuild_start(200)
    [url] = run.list_urls("scheduler")

    def has_drawn_all_actions():
        metrics = read_metrics(url)
        return metrics.get("hearth_scheduler_open_actions", 0) > 1.8 * PACKAGE_COUNT and metrics["hearth_scheduler_queued_runs"] > 4500

    require(wait_until(has_drawn_all_actions, 60, 0.25), "the planner did not fill the queues within 60 s")
    start_time = time.time()
    if not IS_CONTROL:
        limit_planner_thread(run.list_pids("scheduler")[0], CORE_SHARE, stop_event)
    run_count = 2 * ADMITTED_RUN_COUNT + SAMPLE_RUN_COUNT
    require(wait_until(lambda: len(list_finished_runs(run, start_time)) >= run_count, 220, 2), f"fewer than {run_count} runs finished in 220 s")
    sample = list_finished_runs(run, start_time)[run_count - SAMPLE_RUN_COUNT : run_count]
    counts = [sample.count(index) for index in range(2)]
    observation = f"of {SAMPLE_RUN_COUNT} consecutive runs, {PLATFORMS[0]} got {counts[0]} and {PLATFORMS[1]} got {counts[1]}"
    return min(counts) >= 0.35 * SAMPLE_RUN_COUNT, observation


def clean_up():
    stop_event.set()
    for run in runs:
        run.stop_processes()
    shutil.rmtree(work_directory, ignore_errors=True)


exit_with_verdict(check_promise, work_directory, clean_up)
