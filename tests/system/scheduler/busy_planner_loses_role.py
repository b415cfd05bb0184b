#!/usr/bin/env python3
# CI: required
# Promises: S14 (a planner hands over only to a node that can do better), docs/scheduler-rules.md#failures.
# Trigger: for 12 s the planner's thread uses CPU time and completes no batch, as under the load of a very large release. The script
#   holds that thread with ptrace, and makes it run an endless loop. It then stops it, so the thread is blocked as on a hung disk.
# Expected: the busy planner keeps its role, the blocked one is replaced, and a release is then installable.
# Got: the busy planner was replaced after 6 s, because it "cannot follow the log".
# CONTROL=1 omits the first 12 s.
import ctypes, os, time
from pathlib import Path
from harness import require
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until

PTRACE_CONT, PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 7, 17, 0x4206, 0x4207
PTRACE_GETREGS, PTRACE_SETREGS = 12, 13
ORIG_RAX_INDEX, RIP_INDEX = 15, 16
WAIT_FOR_THREADS = 0x40000000
FUTEX_SYSCALL_NUMBER = "202"
LIBC = ctypes.CDLL(None, use_errno=True)


def call_ptrace(request, thread_id, data=None):
    require(LIBC.ptrace(request, thread_id, None, data) == 0, f"ptrace request {request} failed: {os.strerror(ctypes.get_errno())}")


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


def find_endless_loop(process_id):
    """Returns the address of the x86-64 instruction `jmp .` in the program's code."""
    mapping = next(line for line in Path(f"/proc/{process_id}/maps").read_text().splitlines() if " r-xp " in line)
    start, end = (int(text, 16) for text in mapping.split()[0].split("-"))
    with open(f"/proc/{process_id}/mem", "rb") as memory:
        memory.seek(start)
        return start + memory.read(end - start).index(b"\xeb\xfe")


def spin_thread(thread_id, loop_address, duration):
    """Lets the stopped thread compute for `duration` seconds, and then restores its registers."""
    saved_registers = (ctypes.c_ulong * 27)()
    call_ptrace(PTRACE_GETREGS, thread_id, saved_registers)
    registers = type(saved_registers)(*saved_registers)
    registers[ORIG_RAX_INDEX], registers[RIP_INDEX] = -1, loop_address
    call_ptrace(PTRACE_SETREGS, thread_id, registers)
    call_ptrace(PTRACE_CONT, thread_id)
    time.sleep(duration)
    call_ptrace(PTRACE_INTERRUPT, thread_id)
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    call_ptrace(PTRACE_SETREGS, thread_id, saved_registers)


def check_busy_planner(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    planner = cluster.find_planner()
    (standby,) = [node for node in cluster.get_nodes("scheduler") if node is not planner]
    tasks = Path(f"/proc/{planner.process.pid}/task").iterdir()
    thread_id = stop_idle_thread(next(path for path in tasks if (path / "comm").read_text() == "scheduler\n"))
    try:
        spin_thread(thread_id, find_endless_loop(planner.process.pid), 0 if IS_CONTROL else 12)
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
