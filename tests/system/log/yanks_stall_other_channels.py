#!/usr/bin/env python3
# Promise: L9 ("Overload gives 429 and delays only its own kind of request"), L14 (a channel's quota bounds its cost).
# Trigger: the publisher of `staging` appends three requests of 4,096 valid yanks: 1.6 MB, far below its quota.
# Expected: each is applied promptly or refused, and linearizable reads keep working.
# Got: each yank rewrites the list of all earlier ones, so every replica's state machine is busy for tens of seconds,
#   growing quadratically. No read or append of any channel succeeds meanwhile, and each index rebuild repeats the work.
# CONTROL=1 appends as many withdrawals of yanks instead.
import threading
import time

from log_devnet import IS_CONTROL, Publisher, append_submissions, run_case, send_request

MAX_OUTAGE_SECONDS = 8


def check_promise(devnet):
    devnet.start_network()
    for node in devnet.nodes[5:]:
        node.stop_process()
    publisher, longest_outage_seconds = Publisher(devnet), 0
    for request_index in range(3):
        leader = devnet.find_leader()
        submissions = [publisher.sign_advisory("staging", f"p{index}", str(request_index), not IS_CONTROL, "x") for index in range(4096)]
        sender = threading.Thread(target=append_submissions, args=(leader, submissions))
        sender.start()
        last_success_time = time.monotonic()
        while time.monotonic() - last_success_time < 90:
            has_finished = not sender.is_alive()
            is_success = send_request(leader.url + "/checkpoint")[0] == 200
            longest_outage_seconds = max(longest_outage_seconds, time.monotonic() - last_success_time)
            if is_success:
                last_success_time = time.monotonic()
                if has_finished:
                    break
            time.sleep(0.1)
    return longest_outage_seconds <= MAX_OUTAGE_SECONDS, f"the longest time without a successful GET /checkpoint was {longest_outage_seconds:.1f} s"


run_case(check_promise)
