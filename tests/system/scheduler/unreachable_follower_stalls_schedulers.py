#!/usr/bin/env python3
# Tier: timed
# CI: required
# Promise: O1, B4, B6, S6.
# Trigger: the leader cannot connect to the follower that comes after it in the charter. Every other link works.
# Expected: a chain of 12 instant packages is built within 30 s, and the scheduler stays healthy.
# Got: the scheduler reads only from that follower, and the release is not built within 90 s.
# CONTROL=1 kills that follower instead.
# PARTITION=1 cuts that follower from every replica, in both directions.
import os
import subprocess
import time

import log_replicas as log


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    for replica in devnet.replicas:
        replica.stop_process()
        replica.start_process(("setpriv", f"--regid={20000 + replica.replica_id}", "--clear-groups"))
        devnet.wait_for_health()
    leader, scheduler = devnet.find_leader(), devnet.list_nodes("scheduler")[0]
    follower = devnet.replicas[leader.replica_id % len(devnet.replicas)]
    if log.IS_CONTROL:
        follower.stop_process()
    else:
        port = follower.url.rsplit(":", 1)[1]
        rule = f"meta skgid {20000 + leader.replica_id} tcp dport {port} drop"
        if os.environ.get("PARTITION"):
            rule = f"meta skgid 20001-20005 tcp dport {port} drop; meta skgid {20000 + follower.replica_id} tcp sport != {port} drop"
        subprocess.run(["nft", f"table inet faults {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
    time.sleep(5)

    collection = devnet.work_directory / "collection"
    collection.mkdir()
    for index in range(12):
        dependencies = f'runtime_dependencies = ["p{index - 1}"]\n' if index else ""
        recipe = f'[[package]]\nname = "p{index}"\nversion = "1"\n{dependencies}synthetic = {{ cpu_ms = 0, output_bytes = 100 }}\n'
        (collection / f"p{index}.toml").write_text(recipe)
    start_time, health_samples = time.monotonic(), []
    publish = subprocess.Popen(["hearth", "-q", "publish", collection, "--channel", "staging", "--wait", "--timeout", "90"])
    while publish.poll() is None:
        health_samples.append(scheduler.is_healthy())
        time.sleep(0.2)
    duration_seconds = time.monotonic() - start_time
    return publish.returncode == 0 and duration_seconds < 30 and all(health_samples), (
        f"publish --wait exits {publish.returncode} after {duration_seconds:.0f} s; "
        f"the scheduler failed {health_samples.count(False)} of {len(health_samples)} health checks"
    )


log.run_case(check_promise)
