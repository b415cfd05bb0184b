#!/usr/bin/env python3
# Promise: B4 (every scheduled action gets enough builds), B7, S6.
# Trigger: one of six operators polls each of three scheduler nodes with 40 keys, every 3 s. Each poll lists one finished run
#   with a host error of 1,000,000 bytes, which is within the limit of a poll.
# Expected: the five honest operators stay online, and build an instant package within 60 s.
# Got: each dispatcher's report exceeds the planner's limit of 16 MiB. The planner loses every machine of those nodes.
# CONTROL=1 sends errors of 100 bytes.
import contextlib
import http.client
import os
import statistics
import struct
import threading
import time

from power_devnet import IS_CONTROL, Publisher, encode_string, format_output, run_case
from nacl.signing import SigningKey

KEYS_PER_NODE = 40
# Lease 1, an unknown action, level Base, a duration of 0 ms, and the result HostError.
FINISHED_RUN = struct.pack("<Q32sBQB", 1, bytes(32), 0, 0, 2) + encode_string("x" * (100 if IS_CONTROL else 1_000_000))


def encode_poll(network_id, key):
    body = struct.pack("<Q", time.time_ns() // 1000) + encode_string("x86_64-linux")
    # No profiles, no slots, a capacity, no active runs and one finished run.
    body += struct.pack("<IIQQI?II", 0, 0, 1 << 30, 1 << 30, 4, True, 0, 1) + FINISHED_RUN + os.urandom(8)
    return body + bytes(key.verify_key) + key.sign(b"hearth/poll\0\1" + network_id + body).signature


def send_polls(network_id, url, keys):
    """Sends one poll for each key every 3 s, for 150 s. The last bytes of all follow together."""
    for _ in range(50):
        requests = []
        with contextlib.suppress(OSError):
            for key in keys:
                body, connection = encode_poll(network_id, key), http.client.HTTPConnection(url.removeprefix("http://"), timeout=5)
                connection.request("POST", "/v1/poll", body[:-1], {"Content-Length": str(len(body))})
                requests.append((connection, body[-1:]))
            for connection, last_byte in requests:
                connection.send(last_byte)
        time.sleep(3)
        for connection, _ in requests:
            connection.close()


def check_promise(devnet):
    devnet.start_network("--operators", 6, "--schedulers", 3)
    devnet.list_nodes("builder")[5].stop_process()
    network_id, schedulers = Publisher(devnet).network_id, devnet.list_nodes("scheduler")
    for scheduler in schedulers:
        keys = [SigningKey.generate() for _ in range(KEYS_PER_NODE)]
        for key in keys:
            devnet.run_hearth("operator", "delegate", bytes(key.verify_key).hex(), "--root-key", devnet.directory / "keys/operator-5.key")
        threading.Thread(target=send_polls, args=(network_id, scheduler.url, keys), daemon=True).start()
    time.sleep(20)
    online_counts = []
    for _ in range(11):
        time.sleep(1)
        statuses = [scheduler.get_status() for scheduler in schedulers]
        online_counts += [status["online_operator_count"] for status in statuses if status.get("is_planner")]
    online_count = statistics.median_low(online_counts or [0])
    result = devnet.publish_package("instant", "--wait", "--timeout", 60, check=False)
    ended_count = sum(scheduler.read_log_tail(10_000).count("the session with the planner") for scheduler in schedulers)
    status = format_output(devnet.run_hearth("status", "--channel", "staging", check=False))
    observation = f"{online_count} operators online; {ended_count} links to the planner ended; publish --wait exits {result.returncode}; {status}"
    return result.returncode == 0 and online_count >= 5, observation


run_case(check_promise)
