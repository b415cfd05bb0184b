#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Tier: timed
"""Promises: V9 (`[checkpoint] cosigners`), L21, O1 (a restart costs only time), docs/log.md#checkpoints.

Trigger: each of five replicas has two peers 80 ms away and two 700 ms away, the log grows without a pause, and an outside
cosigner knows the majorities' keys. A near follower is killed and restarted, at most 25 times, until that interrupts a signature.
Expected: once it is healthy again, checkpoints have the cosigner's line, and a client that requires that line installs.
Got: the leader never asks that follower again. Each signature takes two round trips to a distant one and misses `cosigner_wait_ms`.
CONTROL=1 restarts no follower.
"""

import threading
import time
from http.server import ThreadingHTTPServer

from delay_proxy import start_delay_proxy
from log_devnet import IS_CONTROL, Publisher, append_submissions, format_output, require, run_case, send_request, wait_until
from mock_cosigner import COSIGNER_NAME, VERIFIER_KEY, Cosigner


def has_cosignature(replica):
    return f"— {COSIGNER_NAME} ".encode() in send_request(replica.url + "/checkpoint")[1]


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    Cosigner.keys = devnet.run_hearth("network", "verifier-keys").stdout.split()
    cosigner_url = devnet.allocate_url()
    server = ThreadingHTTPServer(("127.0.0.1", int(cosigner_url.rsplit(":", 1)[1])), Cosigner)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cosigner_table = f'[[options.cosigners]]\nurl = "{cosigner_url}"\nkey = "{VERIFIER_KEY}"\n'
    for index, replica in enumerate(devnet.replicas):
        followers = devnet.replicas[index + 1 :] + devnet.replicas[:index]
        proxy_urls = [start_delay_proxy(devnet, each, seconds) for each, seconds in zip(followers, (0.08, 0.7, 0.7, 0.08))]
        overrides = "".join(f'"{each.url}" = "{url}"\n' for each, url in zip(followers, proxy_urls))
        replica.config_path.write_text(f"{replica.config_path.read_text()}\n{cosigner_table}[url_overrides]\n{overrides}")
        replica.stop_process()
        replica.start_process()
        devnet.wait_for_health()
    leader = devnet.find_leader()
    near = devnet.replicas[(devnet.replicas.index(leader) + 1) % 5]
    policy_path = devnet.work_directory / "policy.toml"
    policy_path.write_text(f'[checkpoint]\ncosigners = ["{VERIFIER_KEY}"]\n')
    devnet.run_hearth("init", "--trust-file", devnet.directory / "trust.toml", "--policy", policy_path)
    publisher, stop_event = Publisher(devnet), threading.Event()

    def append_advisories():
        for version in range(20_000):
            if stop_event.wait(0.05):
                break
            append_submissions(leader, [publisher.sign_advisory("staging", "other", str(version), False)])

    threading.Thread(target=append_advisories, daemon=True).start()
    require(wait_until(lambda: has_cosignature(leader), 20), "no cosignature before the trigger")
    devnet.run_hearth("install", "hello", "--profile", "before")
    restart_count = 0
    while not IS_CONTROL and restart_count < 25 and wait_until(lambda: has_cosignature(leader), 10):
        time.sleep(0.5 + 0.037 * restart_count)
        near.stop_process()
        near.start_process()
        devnet.wait_for_health()
        restart_count += 1
        time.sleep(3)
    time.sleep(30)
    is_cosigned = wait_until(lambda: has_cosignature(leader), 10)
    home = ("--home", devnet.work_directory / "new-home")
    devnet.run_hearth(*home, "init", "--trust-file", devnet.directory / "trust.toml", "--channel", "stable", "--policy", policy_path)
    result = devnet.run_hearth(*home, "install", "hello", check=False)
    stop_event.set()
    require(devnet.find_leader() is leader, "the leader has changed")
    healthy_count = sum(each.is_healthy() for each in devnet.replicas)
    return is_cosigned and result.returncode == 0, (f"30 s after {restart_count} restarts, with {healthy_count} healthy replicas: cosigned: {is_cosigned}; "
                                                    f"install exits {result.returncode}: {format_output(result)[:200]}")


run_case(check_promise)
