#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: the queues hold 2.5 runs for each slot, and a small release waits behind no rebuild (S3, B6, docs/scheduler-rules.md#fair-queueing).

Trigger: a release that rebuilds 8,000 packages on 240 slots is superseded every 5 s, 16 times, by another change of the same library.
Other channels publish one package of 0.5 s every 2 s.
Expected: fewer than 25 runs are queued for each slot, and from 45 to 80 s the median time from such a publication to its third
finished run is below 3 s.
CONTROL=1 supersedes nothing.
"""
# Tier: timed

import collections
import math
import shutil
import statistics
import tempfile
import time
from pathlib import Path

from harness import IS_CONTROL, exit_with_verdict, require
from rollout_workload import BenchmarkRun, create_event, create_machine, create_operator, create_package, parse_log_time, read_metrics, write_workload

SUPERSEDING_COUNT = 0 if IS_CONTROL else 16
JOB_TIMES_SECONDS = range(2, 81, 2)

work_directory = Path(tempfile.mkdtemp())
runs = []


def create_workload():
    packages = [create_package("core"), *(create_package(f"program-{index}", ["core"], 8000) for index in range(8000))]
    operators = [create_operator(f"operator-{index}", [create_machine(f"machine-{index}", slots=4)]) for index in range(60)]
    events = [
        create_event(1000 * seconds, "background_job", name=f"job-{seconds}", submitter=f"developer-{seconds % 8}", cpu_ms=500, output_bytes=256)
        for seconds in JOB_TIMES_SECONDS
    ]
    parent = "core-change"
    for number in range(1, SUPERSEDING_COUNT + 1):
        events.append(create_event(5000 * number, "submit", revision=f"fix-{number}", submitter="maintainer", parent=parent, changed=["core"], supersedes=parent))
        parent = f"fix-{number}"
    write_workload(work_directory / "workload", packages, operators, ["core"], None, events, final_revision=parent)


def check_promise():
    create_workload()
    options = ["--policy", "three", "--replica-count", 1, "--scheduler-count", 1, "--mirror-count", 1, "--host-count", 2, "--setup-time-factor", 0.01]
    runs.append(run := BenchmarkRun(work_directory / "workload", work_directory / "run", options))
    run.wait_for_rebuild_start(300)
    [url] = run.list_urls("scheduler")
    max_queued_count = 0
    while run.get_rebuild_seconds() < 88:
        require(run.process.poll() is None, "hearth-bench has exited")
        max_queued_count = max(max_queued_count, read_metrics(url).get("hearth_scheduler_queued_runs", 0))
        time.sleep(2)
    delays = collections.defaultdict(list)
    for line in run.read_log_lines():
        if "finished a run" in line and "package=job-" in line:
            seconds = int(line.split("package=job-")[1].split()[0])
            delays[seconds].append(parse_log_time(line) - run.rebuild_start_time - seconds)
    median_delay = statistics.median(sorted([*delays[seconds], *[math.inf] * 3])[2] for seconds in JOB_TIMES_SECONDS if seconds >= 45)
    return median_delay < 3 and max_queued_count < 25 * 240, f"small releases took {median_delay:.1f} s at the median, and up to {max_queued_count:.0f} runs were queued for 240 slots"


def clean_up():
    for run in runs:
        run.stop_processes()
    shutil.rmtree(work_directory, ignore_errors=True)


exit_with_verdict(check_promise, work_directory, clean_up)
