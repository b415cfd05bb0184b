#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Tier: timed
"""Promises: V9 (`[checkpoint] cosigners`), L21. docs/threat-model.md trusts the replicas only "as a majority".

Trigger: the log grows without a pause, and an outside cosigner knows the majorities' keys. The nearest follower answers the first round
of each majority's signature at once, and sends its valid share after 2 s.
Expected: within 30 s the leader signs with other followers, and checkpoints have the cosigner's line again.
Got: only a missing or invalid share excludes a replica, so every cosignature misses `cosigner_wait_ms`.
CONTROL=1 delays no share.
"""

import threading
import time
from http.server import ThreadingHTTPServer

from delay_proxy import start_delay_proxy
from log_devnet import IS_CONTROL, Publisher, append_submissions, require, run_case, send_request, wait_until
from mock_cosigner import COSIGNER_NAME, VERIFIER_KEY, Cosigner
from replica_proxy import ReplicaProxy

# Peer requests are encrypted. This is the size of one for a share, with three commitments.
SHARE_REQUEST_BYTES = 418
SHARE_DELAY_SECONDS = 0 if IS_CONTROL else 2


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    Cosigner.keys, nearest, share_times = devnet.run_hearth("network", "verifier-keys").stdout.split(), devnet.replicas[0], []
    server = ThreadingHTTPServer(("127.0.0.1", 0), Cosigner)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cosigner_table = f'[[options.cosigners]]\nurl = "http://127.0.0.1:{server.server_port}"\nkey = "{VERIFIER_KEY}"\n'
    overrides = "".join(f'"{each.url}" = "{start_delay_proxy(devnet, each, 0.1)}"\n' for each in devnet.replicas[1:])
    for replica in devnet.replicas:
        replica.stop_process()
        replica.config_path.write_text(f"{replica.config_path.read_text()}\n{cosigner_table}[url_overrides]\n{overrides}")
        replica.start_process()
        devnet.wait_for_health()
    proxy, leader, publisher = ReplicaProxy(devnet, nearest), devnet.find_leader(), Publisher(devnet)

    def append_advisories():
        for version in range(2000):
            append_submissions(leader, [publisher.sign_advisory("staging", "other", str(version), False)])
            time.sleep(0.05)

    def has_cosignature():
        return f"— {COSIGNER_NAME} ".encode() in send_request(leader.url + "/checkpoint")[1]

    def delay_share(handler):
        if len(handler.body) == SHARE_REQUEST_BYTES:
            share_times.append(time.monotonic())
            time.sleep(SHARE_DELAY_SECONDS)
        return handler.forward_request()

    threading.Thread(target=append_advisories, daemon=True).start()
    require(wait_until(has_cosignature, 30), "no cosignature before the trigger")
    proxy.routes["/v1/peer"] = delay_share
    time.sleep(30)
    is_cosigned = wait_until(has_cosignature, 10)
    require(share_times, "the nearest follower was asked for no share")
    require(devnet.find_leader() is leader, "the leader has changed")
    return is_cosigned, f"after {len(share_times)} shares that were {SHARE_DELAY_SECONDS} s late, a checkpoint has the cosigner's line: {is_cosigned}"


run_case(check_promise)
