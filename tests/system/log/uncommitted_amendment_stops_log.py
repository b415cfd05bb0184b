#!/usr/bin/env python3
# Promise: L1, O1; docs/recovery.md#forks: only the replicas on a fork stop.
# Trigger: a majority signs a proposal that adds a replica, and nobody submits it. The log commits another amendment. The holder of
#   the proposed key then sends each replica a history summary that lists the proposal as committed.
# Expected: the log keeps serving.
# Got: the replicas exit, and refuse to start from their directories.
# CONTROL=1 signs the summary with a key that the proposal does not list.
# CI: required
import struct

from blake3 import blake3
from nacl.signing import SigningKey

import log_replicas as log
from log_recovery import acknowledges_append, add_publisher_key


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    (new, keys), proposal = devnet.create_replica(), devnet.work_directory / "unsubmitted"
    devnet.run_hearth("replica", "replace", 3, "--url", new.url, "--keys", keys, "--output", proposal)
    for replica in replicas:
        devnet.run_hearth("proposal", "sign", proposal, "--key", replica.directory / "node.key")
    add_publisher_key(devnet)
    key = publisher.key if log.IS_CONTROL else SigningKey(bytes.fromhex((new.directory / "node.key").read_text().strip().split(":")[1]))

    def sign_body(domain, body):
        return body + bytes(key.verify_key) + key.sign(b"hearth/" + domain + b"\0\1" + publisher.network_id + body).signature

    amendment = log.encode_amendment(proposal)
    history = struct.pack("<QI", 0, 1)
    statement = sign_body(b"commit-statement", history + blake3(amendment).digest())
    # The first encoding is that of a summary without commit statements.
    bodies = (history + amendment, history + amendment + struct.pack("<I", 1) + statement)
    for replica in sorted(replicas, key=lambda each: each.get_status()["role"] == "leader"):
        codes = [log.send_request(replica.url + "/v1/history-summary", sign_body(b"history-summary", body))[0] for body in bodies]
        log.require(codes != [400, 400], "the summary is malformed")
    forked_ids = [each.replica_id for each in replicas if (each.data_directory / "forked").exists()]
    return not forked_ids and acknowledges_append(replicas, publisher, "after-the-summary", 30), f"replicas that stopped as forked: {forked_ids}"


log.run_case(check_promise)
