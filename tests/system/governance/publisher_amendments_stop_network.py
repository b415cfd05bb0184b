#!/usr/bin/env python3
# CI: required
"""Promises: O13, V13, L14 (docs/threat-model.md: a publisher "cannot affect another trust domain").
Trigger: the only publisher of a side channel gives it 680 keys, and appends 520 valid amendments that change nothing, each with
680 signatures. No quota applies to amendments, and every command downloads all of them in one response of at most 32 MiB.
Expected: the log refuses or limits them, or the other channels keep working.
Got: `publish` on `stable`, `network show` and `operator revoke` fail for good, since the log is never pruned. No amendment can
be proposed or submitted any more either.
CONTROL=1 appends five amendments.
"""
import struct
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3
from nacl.signing import SigningKey
from operator_network import *

KEY_COUNT, AMENDMENT_COUNT = 680, 5 if IS_CONTROL else 520


def encode_list(items):
    items = list(items)
    return struct.pack("<I", len(items)) + b"".join(items)


def encode_text(text):
    return struct.pack("<I", len(text)) + text.encode()


def compute_charter_hash(charter):
    encode_keys = lambda keys: encode_list(map(bytes.fromhex, sorted(keys)))
    services, policy = charter["services"], charter["services"]["target_policy"]
    return blake3(b"".join([
        b"hearth/charter\0\1", encode_text(charter["origin"]), struct.pack("<II", charter["sequence"], charter["curators"]["threshold"]),
        encode_keys(charter["curators"]["keys"]),
        encode_list(encode_text(name) + encode_keys(keys) for name, keys in sorted(charter["channels"].items())),
        encode_list(struct.pack("<Q", each["id"]) + encode_text(each["url"]) + bytes.fromhex(each["key"] + each["cosigner_key"] + each["vrf_key"]) for each in charter["replicas"]),
        encode_list(map(encode_text, services["mirror_urls"])),
        encode_list(encode_text(each["url"]) + bytes.fromhex(each["key"]) for each in services["schedulers"]),
        struct.pack("<ddIB", policy["max_colluding_fraction"], policy["max_forgery_risk"], policy["min_operators"], 0),
    ])).digest()


network = Network(replica_count=3, mirror_count=1, operator_count=3)
network.publish([create_package("tool")])
network_id = compute_charter_hash(tomllib.loads(Path("network/trust.toml").read_text())["genesis"])
side_key = network.generate_key("side.key")
network.amend_charter(lambda charter: charter["channels"].update(side=[side_key]))
assert json.loads(Path("proposal.json").read_text())["network"] == network_id.hex(), "the charter's encoding has changed"

keys = sorted((SigningKey.generate() for _ in range(KEY_COUNT)), key=lambda key: bytes(key.verify_key))
result = network.amend_charter(lambda charter: charter["channels"].update(side=[bytes(key.verify_key).hex() for key in keys]), ["side.key"], check=False)
charter, logged_count = tomllib.loads(network.run("network", "show").stdout), 0


def create_request_body(sequence):
    """Returns one amendment by which `side` joins its own domain."""
    body = compute_charter_hash({**charter, "sequence": sequence}) + b"\4" + encode_text("side") + b"\1" + encode_text("side")
    message = b"hearth/amendment\0\1" + network_id + body
    return encode_list([b"\0" + body + encode_list(bytes(key.verify_key) + key.sign(message).signature for key in keys)])


opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
while result.returncode == 0 and logged_count < AMENDMENT_COUNT:
    try:
        response = opener.open(network.get_url("log-1") + "/v1/append", create_request_body(charter["sequence"] + logged_count), 30).read()
    except urllib.error.HTTPError as error:
        assert error.code < 500, error
        break
    # The response is a list of one result, whose tag is 1 for a receipt.
    if response[4] != 1:
        break
    logged_count += 1

Path("recipes/all.toml").write_text(format_toml({"package": [create_package("tool", "2")]}))
builder_key = network.run_json("key", "show", "network/builder-1/node.key")["public_key"]
commands = [["publish", "recipes", "--channel", "stable"], ["network", "show"], ["operator", "revoke", builder_key, "--root-key", "network/keys/operator-1.key"]]
results = ThreadPoolExecutor().map(lambda command: network.run(*command, check=False), commands)
failures = {command[0]: summarize_result(result) for command, result in zip(commands, results) if result.returncode}
exit_with(1 if failures else 0, f"{logged_count} amendments were logged; failed commands: {list(failures)} {list(failures.values())[:1]}")
