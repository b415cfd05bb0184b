#!/usr/bin/env python3
# Promise: M8 (/health is 503 while a mirror lags, lacks blobs or has a full disk), B7 (builders are untrusted).
# Trigger: one builder key uploads a small blob to each mirror, and signs records of accepted actions that name those blobs
#   with the impossible size 0. The log admits them.
# Expected: the log refuses the records, or the mirrors stay healthy.
# Got: every mirror answers /health with 503 "a disk operation failed", again and again.
# CONTROL=1 states the true size.
import os
import struct
import time
import urllib.request
import zlib

import zstandard
from blake3 import blake3
from power_devnet import IS_CONTROL, OPENER, Publisher, append_submissions, require, run_case, send_request
from nacl.signing import SigningKey

SAMPLE_COUNT = 60


def encode_nar(contents):
    tokens = (b"nix-archive-1", b"(", b"type", b"regular", b"contents", contents, b")")
    return b"".join(struct.pack("<Q", len(token)) + token + bytes(-len(token) % 8) for token in tokens)


def encode_stored_blob(nar):
    frame = zstandard.compress(nar)
    header = b"HRTB" + struct.pack("<IQII", 1, len(nar), len(frame), zlib.crc32(frame)) + blake3(nar).digest()
    return struct.pack("<II", 0x184D2A58, len(header)) + header + frame


def check_promise(devnet):
    devnet.start_network("--operators", 5)
    devnet.run_hearth("status", "--wait", "--timeout", 60)
    leader, mirrors, builder = devnet.find_leader(), devnet.list_nodes("mirror"), devnet.list_nodes("builder")[0]
    builder.stop_process()
    for index in range(len(mirrors)):
        devnet.publish_package(f"package-{index}", "--wait", "--timeout", 60)
    devnet.wait_for_health(mirrors)
    key = SigningKey(bytes.fromhex((builder.directory / "node.key").read_text().strip().split(":")[1]))
    network_id = Publisher(devnet).network_id

    def sign_body(domain, body):
        return body + bytes(key.verify_key) + key.sign(b"hearth/" + domain + network_id + body).signature

    for mirror, action_id in zip(mirrors, leader.list_bound_actions()[-len(mirrors) :]):
        nar = encode_nar(os.urandom(100))
        blob_id = blake3(nar).digest()
        authorization = b"\1" + sign_body(b"blob-upload\0\1", blob_id + struct.pack("<Q", len(nar)))
        url = f"{mirror.url}/blobs/{blob_id[:1].hex()}/{blob_id.hex()}"
        OPENER.open(urllib.request.Request(url, encode_stored_blob(nar), {"hearth-authorization": authorization.hex()}, method="PUT"))
        # Format 2, level Base, outcome Success, and a map with the one output `out`.
        body = bytes.fromhex(action_id) + b"\2\0\0" + struct.pack("<IB", 1, 0) + blob_id + struct.pack("<Q", len(nar) if IS_CONTROL else 0)
        status, indexes = append_submissions(leader, [b"\x08" + sign_body(b"record\0\2", body)])
        require(indexes or not IS_CONTROL, f"the log refused a valid record with status {status}")
    failure_count, last_failure = 0, None
    for index in range(SAMPLE_COUNT):
        time.sleep(1)
        responses = [send_request(mirror.url + "/health") for mirror in mirrors]
        if all(status == 503 for status, _ in responses):
            failure_count, last_failure = failure_count + 1, (index, responses[0][1])
    return failure_count == 0, f"all mirrors were unhealthy in {failure_count} of {SAMPLE_COUNT} samples; the last: {last_failure}"


run_case(check_promise)
