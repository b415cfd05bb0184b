#!/usr/bin/env python3
"""Promises: S3 and S4, and docs/scheduler.md: any run preempts, after 2 s, one "that seems to hang and that no release needs".

Trigger: the first build of a package that declares every CPU hangs, and one small release preempts it. Its fix is then published.
Expected: the fix is built within 45 s.
Seen: the superseded run keeps every machine's CPUs for two minutes.
CONTROL=1 leaves the small release out.
"""

import os
import subprocess
import time

import mirror_devnet as base


def count_hung_builds():
    return subprocess.check_output(["ps", "-eo", "args"], text=True).splitlines().count("sleep 100000")


def check_case(network):
    network.start_network("--operators", 3)
    network.write_root_package("sleep")
    resources = f"resources = {{ cpu_count = {len(os.sched_getaffinity(0))} }}"
    hung_recipe = base.format_command_package("large", 1, "sleep 100000", resources)
    network.publish_release(hung_recipe, channel="staging", must_succeed=False, timeout_seconds=5)
    network.publish_release(base.format_synthetic_package("small", 1, 100, "" if base.IS_CONTROL else "resources = { cpu_count = 1 }"))
    base.log_message("the small release is built")
    base.require(base.wait_until(lambda: count_hung_builds() >= 3, 60), "the hung build did not restart")
    time.sleep(3)
    start_time = time.monotonic()
    network.publish_release(base.format_command_package("large", 2, "echo 1 >$out/file", resources), "--strict", channel="staging", timeout_seconds=150)
    duration = time.monotonic() - start_time
    return duration < 45, f"the fix was built after {duration:.0f} s"


base.run_case(check_case)
