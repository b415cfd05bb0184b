#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B4, S22 (1 Mbit/s is a valid `max_download_rate`), S30.
# Trigger: one of three builders, with 32 slots, sets `max_download_rate = "1 Mbit/s"`. A release has 32 instant packages whose scripts
#   embed 45 kB of data each. The builder needs 12 s to download them all.
# Expected: the release is installable within 100 s.
# Got: one response holds every assignment, and its poll times out after 5 s. Each further poll gets the same response.
# CONTROL=1 sets 20 Mbit/s.
import base64, os, signal, time
from partitioned_cluster import IS_CONTROL, publish_packages, require_status_zero, run_case, write_root_package

PACKAGE_COUNT, DATA_BYTES = 32, 45_000


def check_polls(cluster):
    builder = cluster.get_nodes("builder")[2]
    write_root_package(cluster.directory / "collection", ("sh",))
    header = '[[package]]\nname = "package-{}"\nversion = "1"\ncommand = {{ root = "root", script = "echo 1 >$out/file # {}" }}\n'
    # Every builder has the root in its cache afterwards.
    require_status_zero(publish_packages(cluster, header.format("first", ""), "--wait", "--timeout", 60))
    builder.stop_process(signal.SIGTERM)
    builder.prepend_config(f'max_download_rate = "{20 if IS_CONTROL else 1} Mbit/s"')
    builder.start_process()
    require_status_zero(publish_packages(cluster, header.format("second", ""), "--wait", "--timeout", 60))
    text = "".join(header.format(index, base64.b64encode(os.urandom(DATA_BYTES)).decode()) for index in range(PACKAGE_COUNT))
    start = time.time()
    status = publish_packages(cluster, text, "--wait", "--timeout", 100)[0]
    duration = time.time() - start
    progress = require_status_zero(cluster.run_command("status", "--channel", "stable"))["progress"]
    return status == 0, f"publish --wait exits {status} after {duration:.0f} s; {progress['installable_count'] - 1} of {PACKAGE_COUNT} packages are installable"


run_case(check_polls, operator_count=3, scheduler_count=1, mirror_count=3, slot_count=32, has_firewall=False)
