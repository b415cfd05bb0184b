#!/usr/bin/env python3
# CI: required
# Promises: B4, S4 ("Every action advances in any fleet"), S22, S23.
# Trigger: the builders have one slot, `max_disk_bytes` and `max_download_rate`. Two instant packages each need another input of 70 MB,
#   which takes 14 s to download. Either input fits in the inputs' share of 100 MB, and both together do not.
# Expected: each builder runs one package after the other, and the release is installable within 100 s.
# Got: the first run frees its slot during its download. The second takes the slot and waits for the first's input space, while the
#   first waits for the slot. Both runs are in their fetch phase, which has no timeout.
# CONTROL=1 doubles the download rate, so that no download takes 10 s.
import os, signal, time
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 100))


def check_long_downloads(cluster):
    planner = cluster.find_planner()
    text = "".join(format_synthetic_package(f"library-{index}", 1, job_fields="cpu_ms = 0, output_bytes = 70000000") for index in range(2))
    require_status_zero(publish_packages(cluster, text, "--wait", "--timeout", 100))
    for builder in cluster.get_nodes("builder"):
        builder.stop_process(signal.SIGTERM)
        builder.prepend_config(f'max_disk_bytes = "250 MB"\nmax_download_rate = "{80 if IS_CONTROL else 40} Mbit/s"')
        builder.start_process()
    text += "".join(format_synthetic_package(f"application-{index}", 1, f'build_dependencies = ["library-{index}"]') for index in range(2))
    start = time.time()
    status = publish_packages(cluster, text, "--wait", "--timeout", TIMEOUT_SECONDS, timeout=TIMEOUT_SECONDS + 60)[0]
    duration = time.time() - start
    reports = require_status_zero(cluster.run_command("status", "--channel", "stable"))["building"]
    counts = {key: planner.get_status().get(key) for key in ("online_slot_count", "running_run_count")}
    return status == 0, f"publish --wait exits {status} after {duration:.0f} s; unfinished: {[(each['name'], each['detail']) for each in reports]}; {counts}"


run_case(check_long_downloads, operator_count=3, scheduler_count=1, mirror_count=3, slot_count=1, has_firewall=False)
