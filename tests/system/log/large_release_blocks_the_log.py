#!/usr/bin/env python3
# Promise: a release of any size delays no other request of the log.
# Trigger: two releases of 200,000 packages, the second while the first is being applied.
# Expected: every confirmation, which each `upgrade` and each refusal needs, is answered within the 2 s of a read barrier.
# CONTROL=1 publishes 4,000 packages.
# CI: required
# Tier: timed
import json
import os
import subprocess
import sys
import time

from harness import encode_string, send_request, wait_until

ADDRESS = "127.0.0.1:7000"
PACKAGE_COUNT = 4_000 if os.environ.get("CONTROL") == "1" else 200_000
MAX_DELAY_SECONDS = 2


def time_confirmation():
    """Returns the seconds that a confirmation takes, or infinity if it fails."""
    body = os.urandom(16) + b"\0" + encode_string("bench") + b"\0" + encode_string("x86_64-linux") + bytes(8)
    start_time = time.monotonic()
    status, _ = send_request(f"http://{ADDRESS}/v1/confirm", body)
    return time.monotonic() - start_time if status == 200 else float("inf")


def is_release_applied():
    body = encode_string("bench") + bytes(3)
    status, response = send_request(f"http://{ADDRESS}/v1/release-progress", body)
    return status == 200 and json.loads(response[8:])["Ok"]["status"]["progress"]["building_count"] == PACKAGE_COUNT


def check_promise(processes):
    command = ["hearth-bench", "log", "--replica-addresses", ADDRESS]
    processes.append(subprocess.Popen([*command, "--serve-replica", "0"], stderr=subprocess.DEVNULL))
    if not wait_until(lambda: time_confirmation() < MAX_DELAY_SECONDS, 30):
        return 2, "the idle replica gives no confirmation"
    options = ["--records", "16", "--no-audit", "--latency-seconds", "0", "--levels", "1", "--packages", str(PACKAGE_COUNT)]
    publisher = subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL)
    processes.append(publisher)
    delays = []

    def is_finished():
        delays.append(time_confirmation())
        return publisher.poll() is not None and (publisher.returncode or is_release_applied())

    has_finished = wait_until(is_finished, 600, 0.02)
    if publisher.returncode:
        return 2, f"the publisher exited with status {publisher.returncode}"
    observation = f"the slowest of {len(delays)} confirmations took {max(delays):.2f} s; the releases were applied: {bool(has_finished)}"
    return int(not has_finished or max(delays) > MAX_DELAY_SECONDS), observation


started_processes = []
try:
    exit_status, message = check_promise(started_processes)
finally:
    for process in started_processes:
        process.kill()
print(message)
sys.exit(exit_status)
