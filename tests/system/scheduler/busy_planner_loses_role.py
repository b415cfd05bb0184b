#!/usr/bin/env python3
# CI: required
# Promises: S14 (a planner hands over only to a node that can do better), docs/scheduler-rules.md#failures.
# Trigger: for 12 s the planner's thread uses CPU time and completes no batch, as under the load of a very large release. The script
#   holds that thread with ptrace, and wakes it every 50 ms. It then stops waking it, so the thread is blocked as on a hung disk.
# Expected: the busy planner keeps its role, the blocked one is replaced, and a release is then installable.
# Got: the busy planner was replaced after 6 s, because it "cannot follow the log".
# CONTROL=1 omits the first 12 s.
import ctypes, os, time
from pathlib import Path
from harness import require
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until

PTRACE_CONT, PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 7, 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000
FUTEX_SYSCALL_NUMBER = "202"
LIBC = ctypes.CDLL(None, use_errno=True)


def call_ptrace(request, thread_id):
    require(LIBC.ptrace(request, thread_id, None, None) == 0, f"ptrace request {request} failed: {os.strerror(ctypes.get_errno())}")


def stop_idle_thread(task_directory):
    """Stops the thread while it waits for a command, so that it holds no lock."""
    thread_id = int(task_directory.name)
    call_ptrace(PTRACE_SEIZE, thread_id)
    for _ in range(100):
        call_ptrace(PTRACE_INTERRUPT, thread_id)
        os.waitpid(thread_id, WAIT_FOR_THREADS)
        if (task_directory / "syscall").read_text().split()[0] == FUTEX_SYSCALL_NUMBER:
            return thread_id
        call_ptrace(PTRACE_CONT, thread_id)
        time.sleep(0.05)
    require(False, "the planner's thread is never idle")


def wake_thread(thread_id):
    """The pending interrupt stops the thread again before it leaves the kernel."""
    call_ptrace(PTRACE_INTERRUPT, thread_id)
    call_ptrace(PTRACE_CONT, thread_id)
    os.waitpid(thread_id, WAIT_FOR_THREADS)


def check_busy_planner(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    planner = cluster.find_planner()
    (standby,) = [node for node in cluster.get_nodes("scheduler") if node is not planner]
    tasks = Path(f"/proc/{planner.process.pid}/task").iterdir()
    thread_id = stop_idle_thread(next(path for path in tasks if (path / "comm").read_text() == "scheduler\n"))
    try:
        end_time = time.time() + (0 if IS_CONTROL else 12)
        while time.time() < end_time:
            wake_thread(thread_id)
            time.sleep(0.05)
        if standby.get_status().get("is_planner"):
            return False, "the busy planner was replaced"
        start_time = time.time()
        is_replaced = wait_until(lambda: standby.get_status().get("is_planner"), 15)
        duration = time.time() - start_time
    finally:
        call_ptrace(PTRACE_DETACH, thread_id)
    status = publish_packages(cluster, format_synthetic_package("small", 2), "--wait", "--timeout", 60)[0]
    return is_replaced and status == 0, f"the blocked planner is {'' if is_replaced else 'not '}replaced after {duration:.1f} s; publish --wait exits {status}"


run_case(check_busy_planner, operator_count=3, scheduler_count=2, mirror_count=3, has_firewall=False)
