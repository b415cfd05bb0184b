#!/usr/bin/env python3
# Tier: timed
# CI: required
# Promise: A1, S14; docs/log.md: "A leader that does not answer is asked through a follower".
# Trigger: of three replicas, one follower is down, and only the other follower can connect to the leader.
# Expected: the dashboard and the scheduler, which still follow the log, answer with 200, as `publish --wait` succeeds.
# Got: every page of the dashboard, and the scheduler's /health and release status, give 503.
# CONTROL=1 leaves the leader reachable.
import re
import subprocess
import time

import log_replicas as log


def remove_replica(devnet):
    old = devnet.replicas[-1]
    devnet.amend_replicas(lambda text: re.sub(rf"\[\[replicas\]\]\nid = {old.replica_id}\n(.+\n)+\n", "", text))
    devnet.replicas.pop()
    devnet.wait_for_voters()
    old.stop_process()
    devnet.wait_for_health()


def check_promise(devnet):
    devnet.start_network("--operators", 4)
    while len(devnet.replicas) > 3:
        remove_replica(devnet)
    for replica in devnet.replicas:
        replica.stop_process()
        replica.start_process(("setpriv", "--regid=20000", "--clear-groups"))
        devnet.wait_for_health()
    dashboard_url, scheduler_url = devnet.allocate_url(), devnet.list_nodes("scheduler")[0].url
    urls = [dashboard_url + "/", scheduler_url + "/health", scheduler_url + "/v1/releases/stable"]

    def list_statuses():
        return [log.send_request(url)[0] for url in urls]

    dashboard = subprocess.Popen(["hearth", "-q", "dashboard", "--listen", dashboard_url.removeprefix("http://")])
    try:
        log.require(log.wait_until(lambda: set(list_statuses()) == {200}, 30), "the dashboard or the scheduler is not ready")
        leader = devnet.find_leader()
        next(each for each in devnet.replicas if each is not leader).stop_process()
        if not log.IS_CONTROL:
            rule = f"meta skgid 0 tcp dport {leader.url.rsplit(':', 1)[1]} drop"
            subprocess.run(["nft", f"table inet faults {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
        time.sleep(6)
        devnet.publish_package("tool", "--wait", "--timeout", 60, channel="stable")
        has_held = bool(log.wait_until(lambda: set(list_statuses()) == {200}, 25))
        return has_held, f"the statuses of the dashboard, the scheduler's /health and its release status are {list_statuses()}"
    finally:
        dashboard.kill()
        dashboard.wait()


log.run_case(check_promise)
