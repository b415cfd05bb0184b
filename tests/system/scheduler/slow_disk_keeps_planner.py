#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promises: S14 (a planner hands over to a node that can do better), docs/scheduler-rules.md#failures.
# Trigger: both schedulers restart with a saved state. Each read of the planner's disk then takes 1 s, and the standby's disk is healthy.
#   A release changes the library on which the 3,000 saved packages depend.
# Expected: the standby takes over, and a small release on another channel is installable within 40 s.
# Got: the planner keeps its role, because the CPU time between two reads counts as progress, and the release is not built.
# CONTROL=1 delays no read.
import os, signal, subprocess, time
from harness import require
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until

PACKAGE_COUNT = 3000
READ_DELAY_MS = int(os.environ.get("READ_DELAY_MS", "1000"))


def format_collection(version):
    core = format_synthetic_package("core", version, job_fields="cpu_ms = 0, output_bytes = 100")
    return core + "".join(format_synthetic_package(f"package-{index}", 1, 'build_dependencies = ["core"]') for index in range(PACKAGE_COUNT))


def check_slow_disk(cluster):
    require_status_zero(publish_packages(cluster, format_collection(1), "--wait", "--timeout", 120))
    schedulers = cluster.get_nodes("scheduler")
    for node in schedulers:
        node.stop_process(signal.SIGTERM)
    for node in schedulers:
        node.start_process()
    require(wait_until(lambda: all(node.is_healthy() for node in schedulers), 60), "a scheduler is unhealthy")
    time.sleep(5)
    planner = cluster.find_planner()
    (standby,) = [node for node in schedulers if node is not planner]
    trace_path = cluster.directory / "reads"
    injection = [] if IS_CONTROL else ["-e", f"inject=pread64:delay_enter={READ_DELAY_MS}ms"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", trace_path, "-p", str(planner.process.pid), "-e", "trace=pread64", *injection])
    try:
        time.sleep(1)
        require_status_zero(publish_packages(cluster, format_collection(2)))
        start_time = time.time()
        status = publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 40, channel="staging")[0]
        duration, has_moved = time.time() - start_time, bool(standby.get_status().get("is_planner"))
        is_healthy = planner.is_healthy()
        require(tracer.poll() is None, "strace has exited")
    finally:
        tracer.terminate()
        tracer.wait()
    read_count = trace_path.read_text().count("pread64(")
    return status == 0, f"publish --wait exits {status} after {duration:.0f} s; the planner has moved: {has_moved}; the slow node made {read_count} reads, and passes /health: {is_healthy}"


run_case(check_slow_disk, operator_count=3, scheduler_count=2, mirror_count=3, slot_count=8, has_firewall=False)
