#!/usr/bin/env python3
"""Promises: A1 (503 only until the dashboard has caught up), O1. docs/log.md: "No single replica can hold a client."
Trigger: one follower of five answers GET /v1/size with 2^40. Its other responses and its peer traffic are unchanged.
Expected: a dashboard that has applied the whole log asks another replica, and serves its pages with 200.
Seen: its pages fail with 503 whenever its reads rotate to that follower.
Cause: crates/hearth-dashboard/src/reports.rs, `catch_up_with_log`, waits for the size that one replica reports. Unlike
  `LogClient::wait_until_applied`, it asks no second replica.
CONTROL=1 leaves the response unchanged.
"""

import struct
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import replica_proxy as lib

# Each dashboard selects a random replica every 5 s.
DASHBOARD_COUNT = 8
POLL_SECONDS = 22
PAGE_PATH = "/"


def poll_page(url):
    deadline, statuses = time.monotonic() + POLL_SECONDS, Counter()
    while time.monotonic() < deadline:
        statuses[lib.send_request(url + PAGE_PATH, timeout_seconds=15)[0]] += 1
        time.sleep(0.5)
    return statuses


def check_promise(devnet):
    devnet.start_network()
    devnet.publish_package("tool", "--wait", channel="stable")
    proxy = lib.ReplicaProxy(devnet, devnet.replicas[0])
    urls, processes = [devnet.allocate_url() for _ in range(DASHBOARD_COUNT)], []
    try:
        for index, url in enumerate(urls):
            home = devnet.work_directory / f"dashboard-{index}"
            command = ["hearth", "-q", "--home", home, "dashboard", "--listen", url.removeprefix("http://")]
            processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL))
        is_ready = lib.wait_until(lambda: all(lib.send_request(url + PAGE_PATH)[0] == 200 for url in urls), 15)
        lib.require(is_ready, f"a dashboard does not serve {PAGE_PATH} after 15 s")
        if not lib.IS_CONTROL:
            proxy.routes["/v1/size"] = lambda _: (200, struct.pack("<Q", 1 << 40), [])
        with ThreadPoolExecutor(DASHBOARD_COUNT) as executor:
            statuses = sum(executor.map(poll_page, urls), Counter())
    finally:
        for process in processes:
            process.kill()
            process.wait()
    return set(statuses) == {200}, f"on an idle log, the responses of {DASHBOARD_COUNT} dashboards by HTTP status are {dict(statuses)}"


lib.run_case(check_promise)
