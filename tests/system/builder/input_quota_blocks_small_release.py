#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: S3 (a small release waits behind no other work), B6, S23.
# Trigger: the builders set `max_disk_bytes`, which leaves 120 MB for inputs. On `staging`, a long build has 70 MB of inputs, and a
#   second package needs 70 MB of others, so it waits. `stable` then publishes one instant package without any input.
# Expected: that package is installable within 45 s. Each builder has an idle slot, and the run needs no space for inputs.
# Got: its runs wait behind the second package's, until the long build ends.
# CONTROL=1 omits the second package.
import signal, time
from harness import require
from package_devnet import find_descendant
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until, write_root_package


def format_command_package(name, libraries, script):
    return f'[[package]]\nname = "{name}"\nversion = "1"\nbuild_dependencies = {libraries}\ncommand = {{ root = "root", script = "{script}; echo 1 >$out/file" }}\n'


def check_input_quota(cluster):
    planner, builders = cluster.find_planner(), cluster.get_nodes("builder")
    for builder in builders:
        builder.stop_process(signal.SIGTERM)
        builder.prepend_config('max_disk_bytes = "300 MB"')
        builder.start_process()
    write_root_package(cluster.directory / "collection", ("sh", "sleep"))
    libraries = [f"library-{index}" for index in range(4)]
    text = "".join(format_synthetic_package(name, 1, job_fields="cpu_ms = 0, output_bytes = 35000000") for name in libraries)
    require_status_zero(publish_packages(cluster, text, "--wait", "--timeout", 100, channel="staging"))
    text += format_command_package("long", libraries[:2], "sleep 600")
    require_status_zero(publish_packages(cluster, text, channel="staging"))
    require(wait_until(lambda: all(find_descendant([builder.process.pid], "sleep") for builder in builders), 60, 0.5), "the long builds did not start")
    if not IS_CONTROL:
        require_status_zero(publish_packages(cluster, text + format_command_package("second", libraries[2:], "true"), channel="staging"))
        require(wait_until(lambda: planner.get_status().get("running_run_count") == 6, 30), "the second package got no runs")
    time.sleep(2)
    (cluster.directory / "collection" / "root.toml").unlink()
    start = time.time()
    status = publish_packages(cluster, format_synthetic_package("fix", 1), "--wait", "--timeout", 45)[0]
    duration = time.time() - start
    package = require_status_zero(cluster.run_command("status", "fix", "--channel", "stable"))["package"]
    return status == 0, f"publish --wait exits {status} after {duration:.0f} s; the package without inputs is {package['status']} ({package['detail']})"


run_case(check_input_quota, operator_count=3, scheduler_count=1, mirror_count=3, slot_count=3, has_firewall=False)
