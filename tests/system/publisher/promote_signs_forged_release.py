#!/usr/bin/env python3
# Promise: docs/threat-model.md (even a majority of replicas "cannot forge a record, a roster or a release", and a
#   publisher "cannot affect another trust domain"), V13, B10, U4.
# Trigger: the publisher of `side`, a channel in another trust domain, logs a package object without releasing it. One
#   follower replaces the root of staging's release in GET /v1/state by that object, which invalidates the signature.
#   The maintainer runs `hearth promote staging stable --release N`.
# Expected: promote verifies the release, and uses the logged one or fails.
# Got: promote signs the forged root for stable and exits 0. The network builds it, and `hearth install` installs a
#   recipe that no publisher of staging or stable wrote.
# CONTROL=1 leaves the response unchanged.
import json

from blake3 import blake3
from log_devnet import IS_CONTROL, Publisher, append_submissions, encode_string, require, run_case
from replica_proxy import ReplicaProxy, encode_list
from nacl.signing import SigningKey

# An empty description, license and homepage, the demand and the resources.
METADATA_BYTES = 3 * 4 + 28
SIGNATURE_BYTES = 32 + 64


def compute_package_id(package):
    recipe_id = blake3(b"hearth/recipe\0\3" + package[:-METADATA_BYTES]).digest()
    return blake3(b"hearth/package\0\2" + recipe_id + package[-METADATA_BYTES:]).digest()


def add_side_channel(devnet):
    key, charter, proposal = SigningKey.generate(), devnet.work_directory / "charter.toml", devnet.work_directory / "proposal"
    text = devnet.run_hearth("network", "show").stdout
    charter.write_text(text.replace("[channels]\n", f'[channels]\nside = ["{bytes(key.verify_key).hex()}"]\n'))
    devnet.run_hearth("network", "propose", charter, "--output", proposal)
    for curator_key in devnet.directory.glob("keys/curator*.key"):
        devnet.run_hearth("proposal", "sign", proposal, "--key", curator_key)
    devnet.run_hearth("proposal", "submit", proposal)
    return key


def check_promise(devnet):
    devnet.start_network()
    proxy, side_key = ReplicaProxy(devnet, devnet.replicas[4]), add_side_channel(devnet)
    sequence = json.loads(devnet.publish_package("tool", "--wait", "--json").stdout)["release"]["sequence"]
    leader = devnet.find_leader()
    prefix = encode_string("staging") + encode_list([b"\0"])
    leaf = next(leaf for leaf in leader.read_leaves() if leaf[1] == 6 and leaf[2:].startswith(prefix))
    package = leaf[2 + len(prefix) : -SIGNATURE_BYTES]
    forged = package.replace(encode_string("tool") + encode_string("1"), encode_string("tool") + encode_string("666"))
    batch = encode_string("side") + encode_list([b"\0" + forged])
    signature = side_key.sign(b"hearth/object-batch\0\1" + Publisher(devnet).network_id + batch).signature
    _, indexes = append_submissions(leader, [b"\5" + batch + bytes(side_key.verify_key) + signature])
    if not indexes:
        print("the log refused the object of channel side")
    root_matches = []

    def replace_root(handler):
        status, body, headers = handler.forward_request()
        root_matches.append(compute_package_id(package) in body)
        # The release of staging is the last one in the body.
        return status, body if IS_CONTROL else compute_package_id(forged).join(body.rsplit(compute_package_id(package), 1)), headers

    proxy.routes["/v1/state"] = replace_root
    # Each command reads from a random replica. A repeated promote otherwise changes nothing.
    for _ in range(80):
        promote = devnet.run_hearth("promote", "staging", "stable", "--release", sequence, check=False)
        if any(leaf[1] == 7 and compute_package_id(forged) in leaf for leaf in leader.read_leaves()):
            break
    require(all(root_matches), "GET /v1/state does not hold the computed package id")
    proxy.routes.clear()
    devnet.run_hearth("status", "--channel", "stable", "--wait", "--timeout", 60)
    install = devnet.run_hearth("install", "tool", check=False)
    versions = [each["version"] for each in json.loads(devnet.run_hearth("list", "--json").stdout)]
    return "666" not in versions, (
        f"staging has only tool 1; promote exits {promote.returncode} with {promote.stdout.strip()!r}; "
        f"install from stable exits {install.returncode} and the profile has versions {versions}"
    )


run_case(check_promise)
