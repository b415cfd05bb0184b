#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B4 ("never hinges on one builder"), B6 ("scheduling must not stall or starve other work"), S9, S2.
# Trigger: three of six operators have large machines, and one of these three has run `hearth builder pause` (`active_hours` and
#   `idle_only` have the same effect). A release has 100 packages that declare 2 GiB of memory, and 100 that any machine can build.
# Expected: the five active operators build the 100 small packages, which take no time, within 60 s.
# Got: the runs that are queued at the paused builder fill the platform's queue, and the channel gets no further run.
# CONTROL=1 stops that builder instead of pausing it.
import signal, time
from harness import require
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until

PACKAGE_COUNT = 100


def check_admission(cluster):
    planner, builders = cluster.find_planner(), cluster.get_nodes("builder")
    for builder in builders[3:]:
        builder.stop_process(signal.SIGTERM)
        builder.prepend_config('limits.memory_bytes = "1 GiB"')
        builder.start_process()
    if IS_CONTROL:
        builders[2].stop_process(signal.SIGTERM)
    else:
        cluster.require_success("builder", "pause", "--config", builders[2].directory / "config.toml")
    time.sleep(8)
    require(wait_until(lambda: planner.get_status().get("online_operator_count") == 6 - IS_CONTROL, 60), "a builder is offline")
    text = "".join(format_synthetic_package(f"large-{index}", 1, 'resources = { memory = "2 GiB" }') + format_synthetic_package(f"small-{index}", 1)
                   for index in range(PACKAGE_COUNT))
    require_status_zero(publish_packages(cluster, text))
    start = time.time()

    def count_installable():
        return require_status_zero(cluster.run_command("status", "--channel", "stable"))["progress"]["installable_count"]

    has_held = wait_until(lambda: count_installable() >= PACKAGE_COUNT, 60, 2)
    duration, installable_count = time.time() - start, count_installable()
    counts = {key: planner.get_status().get(key) for key in ("online_slot_count", "running_run_count", "queued_run_count")}
    reports = (require_status_zero(cluster.run_command("status", f"small-{index}", "--channel", "stable"))["package"] for index in range(PACKAGE_COUNT))
    detail = None if has_held else next((report["detail"] for report in reports if report["status"] != "installable"), None)
    return has_held, f"{installable_count} of {PACKAGE_COUNT} small packages are installable after {duration:.0f} s; reason: {detail}; {counts}"


run_case(check_admission, operator_count=6, scheduler_count=1, mirror_count=3, slot_count=2, has_firewall=False)
