#!/usr/bin/env python3
# Tier: timed
# CI: required
# Promise: V9 (`[checkpoint]`), B6 (a rebuild must not stall other work).
# Trigger: two of five replicas are 200 ms away, the log grows without a pause, and the policy has `min_replicas = 4`.
# Expected: installs succeed.
# Seen: they exit 4 after 10 s, because each checkpoint is replaced before a fourth signature arrives.
# CONTROL=1 adds no latency.
import os
import threading
import time

from delay_proxy import start_delay_proxy
from log_devnet import IS_CONTROL, Publisher, append_submissions, require, run_case

ROUND_TRIP_SECONDS = 0 if IS_CONTROL else float(os.environ.get("ROUND_TRIP_SECONDS", "0.2"))


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    near_replicas, distant_replicas = devnet.replicas[:3], devnet.replicas[3:]
    overrides = "".join(f'"{each.url}" = "{start_delay_proxy(devnet, each, ROUND_TRIP_SECONDS)}"\n' for each in distant_replicas)
    for replica in near_replicas:
        replica.config_path.write_text(replica.config_path.read_text() + "[url_overrides]\n" + overrides)
        replica.stop_process()
        replica.start_process()
        devnet.wait_for_health()
    # The distant replicas can win every election, so they are down until a near one leads.
    for replica in distant_replicas:
        replica.stop_process()
    devnet.find_leader()
    for replica in distant_replicas:
        replica.start_process()
    devnet.wait_for_health()
    leader, publisher, is_finished = devnet.find_leader(), Publisher(devnet), threading.Event()
    policy_path = devnet.work_directory / "policy.toml"
    policy_path.write_text("[checkpoint]\nmin_replicas = 4\n")
    devnet.run_hearth("init", "--trust-file", devnet.directory / "trust.toml", "--policy", policy_path)

    def append_advisories():
        for version in range(20000):
            if is_finished.wait(0.01):
                break
            append_submissions(leader, [publisher.sign_advisory("staging", "other", str(version), False)])

    thread = threading.Thread(target=append_advisories, daemon=True)
    thread.start()
    time.sleep(2)
    start_time = time.monotonic()
    results = []
    for index in range(4):
        results.append(devnet.run_hearth("install", "hello", "--profile", f"profile-{index}", check=False))
        time.sleep(1)
    is_finished.set()
    thread.join()
    require(devnet.find_leader() in near_replicas, "a distant replica leads")
    print(*(each.stderr for each in results))
    statuses = [each.returncode for each in results]
    return not any(statuses), f"installs exited {statuses} in {time.monotonic() - start_time:.0f} s"


run_case(check_promise)
