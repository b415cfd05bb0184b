#!/usr/bin/env python3
# Open bug: intermittent, because the longest stop depends on the phases of the pauses
# Tier: timed
# Promise: B6 (no stall), L9 (overload gives 429 and only delays), L8 (the log is cosigned every 4 s).
# Trigger: during a rebuild, each replica runs for a third of each PERIOD (3 s) and is paused for the rest, as under a CPU
#   quota. The replicas' periods are not synchronized. CONTROL=1 gives the same share with a period of 0.1 s.
# Expected: the log keeps serving: in 180 s of throttling it never stops for 10 s, and it grows again within 10 s afterwards.
# Got: pauses of 2 s become stops of 10 to 22 s, in which the replicas hold elections.
import random, signal, threading, time
from overload_cluster import *

PERIOD, SHARE, DURATION = 0.1 if IS_CONTROL else get_setting("PERIOD", 3.0), get_setting("SHARE", 1 / 3), get_setting("DURATION", 180)


def throttle_replica(node, deadline, statuses):
    generator = random.Random()
    time.sleep(generator.uniform(0, PERIOD))
    while time.monotonic() < deadline:
        period = PERIOD * generator.uniform(0.8, 1.2)
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(period * (1 - SHARE))
        node.process.send_signal(signal.SIGCONT)
        time.sleep(period * SHARE)


def sample_status(node, deadline, statuses):
    while time.monotonic() < deadline + 30:
        statuses[node] = node.get_status() or statuses[node]
        time.sleep(0.2)


def check_throttled_log(cluster):
    replicas = cluster.get_nodes("log")
    job = "cpu_ms = 10, output_bytes = 100"
    packages = [format_synthetic_package(f"package-{index}", 1, f'build_dependencies = ["package-{index - 8}"]' * (index >= 8), job) for index in range(8000)]
    require_status_zero(publish_packages(cluster, "".join(packages)))
    time.sleep(3)
    first_size = cluster.find_leader().get_status()["log_size"]
    time.sleep(5)
    statuses = {node: node.get_status() for node in replicas}

    def get_maximum(field):
        return max(status.get(field, 0) for status in statuses.values())

    start, start_size, start_term = time.monotonic(), get_maximum("log_size"), get_maximum("term")
    threads = [threading.Thread(target=target, args=(node, start + DURATION, statuses), daemon=True) for target in (throttle_replica, sample_status) for node in replicas]
    for thread in threads:
        thread.start()
    size, grown_at, max_gap = start_size, start, 0
    while any(thread.is_alive() for thread in threads[:len(replicas)]):
        time.sleep(0.1)
        max_gap = max(max_gap, time.monotonic() - grown_at)
        if get_maximum("log_size") > size:
            size, grown_at = get_maximum("log_size"), time.monotonic()
    end = time.monotonic()
    wait_until(lambda: get_maximum("log_size") > size + 20, 25)
    recovery_seconds = time.monotonic() - end
    return max_gap < 10 and recovery_seconds < 10, (
        f"{(start_size - first_size) / 5:.0f} entries/s before, {(size - start_size) / (end - start):.1f} while throttled; longest stop {max_gap:.1f} s; "
        f"{get_maximum('term') - start_term} new terms; recovery after {recovery_seconds:.1f} s")


run_case(check_throttled_log, operator_count=3, scheduler_count=1, mirror_count=3)
