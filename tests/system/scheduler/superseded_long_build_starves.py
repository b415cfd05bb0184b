#!/usr/bin/env python3
# Promise: B4, S2, S4 ("a long build finishes"), with the bound of `hearth-bench liveness`: 120 s + 8 x the remaining work.
# Trigger: a release with a first build of 22 s and six builds that hang is superseded. The fleet is otherwise idle.
#   CONTROL=1 leaves out the hung builds.
# Expected: the scheduled action of 22 s has three records within 296 s.
# Got: its runs are cancelled at 10 s, and it shares half a slot with the hung builds while 23 of 24 slots are idle.
import json, time
from overload_cluster import *

BUILD_SECONDS = 22
HUNG_COUNT = 0 if IS_CONTROL else get_setting("HUNG_COUNT", 6)
BOUND_SECONDS = 120 + 8 * BUILD_SECONDS


def format_package(name, seconds):
    return f'[[package]]\nname = "{name}"\nversion = "1"\ncommand = {{ root = "root", script = "sleep {seconds}; echo {name} >$out/file" }}\n'


def check_superseded_build(cluster):
    scheduler, replica = cluster.get_nodes("scheduler")[0], cluster.get_nodes("log")[0]
    write_root_package(cluster.directory / "collection")
    require_status_zero(publish_packages(cluster, format_package("short", 0), "--wait", "--timeout", 60))
    packages = [format_package(f"hung-{index}", 40000) for index in range(HUNG_COUNT)] + [format_package("long", BUILD_SECONDS)]
    require_status_zero(publish_packages(cluster, "".join(packages)))
    if not wait_until(lambda: (read_metric(scheduler, "running_runs") or 0) >= 3 * len(packages), 30):
        raise SetupError("the runs did not start within 30 s")
    report = json.loads(send_request(scheduler.port, "/v1/releases/stable?skip_mirrors=true")[1])
    action = next(bytes.fromhex(package["action"]) for package in report["building"] if package["name"] == "long")
    first_index, start, samples = replica.get_status()["log_size"], time.monotonic(), []
    require_status_zero(publish_packages(cluster, format_package("short", 0)))
    while time.monotonic() < start + get_setting("OBSERVE_SECONDS", BOUND_SECONDS):
        samples.append(read_metric(scheduler, "running_runs") or 0)
        if (record_count := sum(action in leaf for leaf in fetch_leaves(replica, first_index))) >= 3:
            break
        time.sleep(1)
    seconds = time.monotonic() - start
    return record_count >= 3 and seconds <= BOUND_SECONDS + 1, (
        f"the {BUILD_SECONDS} s build has {min(record_count, 3)} of 3 records after {seconds:.0f} s; {sum(samples) / len(samples):.1f} of 24 slots were busy on average")


run_case(check_superseded_build, operator_count=3, scheduler_count=1, mirror_count=3, slot_count=8)
