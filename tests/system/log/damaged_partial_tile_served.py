#!/usr/bin/env python3
# Promise: L8 (tiles follow C2SP; docs/log.md: "Every partial width stays available"), L10 ("A damaged index is rebuilt").
# Trigger: one bit flips in a stopped replica's index/leaves, from which it computes a tile that is full by now, or in index/hashes-1,
#   which has that tile's hash. The replica starts.
# Expected: GET /tile/0/000.p/100 gives the same bytes as on the leader, and POST /v1/confirm accepts an earlier
#   checkpoint of this log, or they give an error while the index is rebuilt.
# Got: 200 with wrong hashes, cacheable as immutable for a year, and 409 "the log does not extend the client's checkpoint".
# CONTROL=1 flips no bit.
import base64
import signal
import struct

from log_devnet import IS_CONTROL, Publisher, append_submissions, encode_string, flip_bit, require, run_case, send_request


def check_promise(devnet):
    devnet.start_network()
    leader, publisher = devnet.find_leader(), Publisher(devnet)
    followers = [each for each in devnet.replicas if each is not leader]
    _, size, root = send_request(leader.url + "/checkpoint")[1].decode().split("\n")[:3]
    require(int(size) < 256, f"the sample collection has {size} leaves, expected fewer than 256")
    submissions = [publisher.sign_advisory("staging", "filler", str(index), False) for index in range(300)]
    require(len(append_submissions(leader, submissions)[1]) == 300, "the log refused a submission")
    request = bytes(16) + b"\1" + struct.pack("<Q", int(size)) + base64.b64decode(root)
    request += encode_string("stable") + b"\0" + encode_string("x86_64-linux") + bytes(8)
    results = []
    # Each file is corrupted on another follower, so that one repair cannot hide the other corruption.
    for replica, file_name in zip(followers, ("leaves", "hashes-1")):
        require(send_request(replica.url + "/checkpoint")[0] == 200, "the replica has no checkpoint")
        replica.stop_process(signal.SIGTERM)
        if not IS_CONTROL:
            flip_bit(replica.data_directory / "index" / file_name, 20)
        replica.start_process()
        devnet.wait_for_health()
        require(send_request(leader.url + "/v1/confirm", request)[0] == 200, "the leader refused the confirmation request")
        confirm_code = send_request(replica.url + "/v1/confirm", request)[0]
        tile_code, tile = send_request(replica.url + "/tile/0/000.p/100")
        is_wrong = tile_code == 200 and tile != send_request(leader.url + "/tile/0/000.p/100")[1]
        results.append(f"{file_name}: tile: HTTP {tile_code}, wrong bytes: {is_wrong}; confirmation of a valid checkpoint: HTTP {confirm_code}")
        if is_wrong or confirm_code == 409:
            return False, results[-1]
    return True, "; ".join(results)


run_case(check_promise)
