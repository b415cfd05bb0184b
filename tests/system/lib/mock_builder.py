#!/usr/bin/env python3
"""A mock builder of one devnet operator. It sends signed polls and builds nothing.

Usage: mock_builder.py DEVNET_DIRECTORY OPERATOR_INDEX BEHAVIOR. It prints `ready` once its keys are delegated.
"""
import json, random, struct, subprocess, sys, threading, time, urllib.request

import blake3, nacl.signing, zstandard

LIMIT_EXCEEDED = 3

directory, operator_index, behavior = sys.argv[1:4]
nodes = json.load(open(f"{directory}/devnet.json"))["nodes"]
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def list_urls(role):
    return [node["url"] for node in nodes if node["role"] == role]


def send_request(url, body=None, timeout=5.0):
    try:
        return opener.open(urllib.request.Request(url, body), timeout=timeout).read()
    except OSError:
        return None


def encode_list(items):
    return struct.pack("<I", len(items)) + b"".join(items)


def encode_string(text):
    return struct.pack("<I", len(text)) + text


def fetch_network_id():
    page = send_request(list_urls("log")[0] + "/v1/entries?start=0&wait_ms=100")
    genesis_leaf = page[16 : 16 + struct.unpack_from("<I", page, 12)[0]]
    return blake3.blake3(b"hearth/charter\0\1" + genesis_leaf[2:]).digest()


def create_delegated_key():
    key = nacl.signing.SigningKey.generate()
    root_key = f"{directory}/keys/operator-{operator_index}.key"
    command = ["hearth", "-q", "operator", "--root-key", root_key, "delegate", bytes(key.verify_key).hex()]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return key


def encode_active_run(lease, action=bytes(32), build_ms=0):
    return struct.pack("<Q32sBBQ", lease, action, 0, 1, build_ms)


def encode_poll(key, slot_count, active_runs, finished_runs=()):
    body = struct.pack("<Q", time.time_ns() // 1000) + encode_string(b"x86_64-linux") + encode_list([])
    body += struct.pack("<IQQI?", slot_count, 1 << 40, 1 << 44, 256, True)
    body += encode_list(active_runs) + encode_list(finished_runs) + random.randbytes(8)
    signature = key.sign(b"hearth/poll\0\1" + network_id + body).signature
    return body + bytes(key.verify_key) + signature


def send_poll(url, key, slot_count, active_runs=(), timeout=5.0):
    """Returns the lease of the response's first assignment, or None."""
    response = send_request(url + "/v1/poll", encode_poll(key, slot_count, active_runs), timeout)
    if response is None:
        return None
    response = zstandard.ZstdDecompressor().decompressobj().decompress(response)
    return struct.unpack_from("<Q", response, 4)[0] if response[:4] != bytes(4) else None


def list_building_actions(channel):
    body = send_request(f"{list_urls('scheduler')[0]}/v1/releases/{channel}?skip_mirrors=true")
    return [bytes.fromhex(package["action"]) for package in json.loads(body)["building"]] if body else []


def start_loop(step):
    def run_steps():
        while True:
            step()
            time.sleep(0.01)

    threading.Thread(target=run_steps, daemon=True).start()


def drop_assignments(key):
    """Lists an assigned run in one poll, and omits it from the next."""
    lease = send_poll(scheduler_url, key, 1)
    if lease is not None:
        send_poll(scheduler_url, key, 1, [encode_active_run(lease)], timeout=0.05)


def move_runs(keys):
    """Lists a run of each open action of `staging` on one key after the other."""
    for key in keys:
        runs = [encode_active_run(random.getrandbits(64), action) for action in list_building_actions("staging")]
        send_poll(scheduler_url, key, 0, runs, timeout=0.4)
        send_poll(scheduler_url, key, 0, timeout=0.05)


def claim_exceeded_limits(key):
    """Reports an exceeded limit for each open action of `staging`, without an assignment."""
    result = bytes([LIMIT_EXCEEDED]) + encode_string(b"the build exceeded this machine's limit `memory_bytes`")
    runs = [action[:8] + action + struct.pack("<BQ", 0, 1000) + result for action in list_building_actions("staging")]
    send_request(scheduler_url + "/v1/poll", encode_poll(key, 0, [], runs), 1.0)


network_id, scheduler_url = fetch_network_id(), list_urls("scheduler")[0]
keys = [create_delegated_key() for _ in range(3)]
if behavior == "ignore-assignments":
    start_loop(lambda: (send_poll(scheduler_url, keys[0], 64), time.sleep(0.2)))
elif behavior == "keep-cancelled-runs":
    runs = [encode_active_run(lease, random.randbytes(32)) for lease in range(64)]
    start_loop(lambda: (send_poll(scheduler_url, keys[0], 64, runs), time.sleep(0.2)))
elif behavior in ("drop-assignments", "move-runs"):
    start_loop(lambda: drop_assignments(keys[0]))
    if behavior == "move-runs":
        start_loop(lambda: move_runs(keys[1:]))
elif behavior == "claim-exceeded-limits":
    start_loop(lambda: claim_exceeded_limits(keys[0]))
elif behavior == "offer-no-slots":
    start_loop(lambda: send_poll(scheduler_url, keys[0], 0))
else:
    sys.exit(f"unknown behavior {behavior}")
print("ready", flush=True)
time.sleep(600)
