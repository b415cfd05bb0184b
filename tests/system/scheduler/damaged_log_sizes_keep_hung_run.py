#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B4, S5, S1 (the data directory is only a cache), and docs/scheduler-rules.md#hedging (an overdue run is restarted if some
#   run has succeeded and no quorum exists without it). Seed 2758 of hearth-simulation.
# Trigger: two of three operators have built a new, instant package. While the scheduler is down, one bit of a timestamp in its file
#   `log-sizes.v1` flips. The third operator's first attempt then hangs.
# Expected: the planner restarts that run, and the package is installable within 100 s.
# Got: the planner takes the build time for 139 years, and never restarts the run.
# CONTROL=1 leaves the file intact.
import signal, struct, time
from harness import require
from package_devnet import find_descendant
from partitioned_cluster import IS_CONTROL, publish_packages, require_status_zero, run_case, wait_until, write_root_package

HEADER_BYTES, SAMPLE_BYTES = 5, 16


def flip_timestamp_bit(path, log_size):
    """Flips bit 42 of the time of the first sample that has at least `log_size` entries."""
    content = bytearray(path.read_bytes())
    offsets = range(HEADER_BYTES, len(content) - SAMPLE_BYTES + 1, SAMPLE_BYTES)
    offset = next((offset for offset in offsets if struct.unpack_from("<Q", content, offset + 8)[0] >= log_size), HEADER_BYTES)
    content[offset + 5] ^= 4
    path.write_bytes(content)


def check_hung_run(cluster):
    planner, builder = cluster.find_planner(), cluster.get_nodes("builder")[2]
    write_root_package(cluster.directory / "collection", ("sh", "sleep", "date"))
    require_status_zero(publish_packages(cluster, "", "--wait", "--timeout", 60))
    builder.stop_process(signal.SIGTERM)
    time.sleep(3)
    # A build hangs if it starts within 15 s after `hang_time`.
    hang_time = int(time.time()) + 25
    script = f"now=$(date +%s); [ $now -lt {hang_time} ] || [ $now -gt {hang_time + 15} ] || sleep 9999; echo 1 >$out/file"
    require_status_zero(publish_packages(cluster, f'[[package]]\nname = "tool"\nversion = "1"\ncommand = {{ root = "root", profile = "isolated", script = "{script}" }}\n'))

    def get_package():
        return require_status_zero(cluster.run_command("status", "tool", "--channel", "stable"))["package"]

    require(wait_until(lambda: sum(len(output["operators"]) for output in get_package()["outputs"]) == 2, 20), "two records are not logged")
    time.sleep(3)
    log_size = planner.get_status()["log_size"]
    planner.stop_process(signal.SIGTERM)
    if not IS_CONTROL:
        flip_timestamp_bit(planner.data_directory / "log-sizes.v1", log_size - 1)
    planner.start_process()
    require(cluster.find_planner(), "the scheduler does not plan")
    time.sleep(max(0, hang_time - time.time()))
    builder.start_process()
    require(wait_until(lambda: find_descendant([builder.process.pid], "sleep"), 20, 0.5), "the third run does not hang")
    start = time.time()
    status = cluster.run_command("status", "--channel", "stable", "--wait", "--timeout", 100)[0]
    package = get_package()
    return status == 0, f"status --wait exits {status} after {time.time() - start:.0f} s; the package is {package['status']} ({package['detail']})"


run_case(check_hung_run, operator_count=3, scheduler_count=1, mirror_count=3, has_firewall=False)
