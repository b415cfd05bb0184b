"""Helpers for a MockedNetwork with an outside cosigner (C2SP tlog-witness)."""

import base64
import hashlib

from core_network import read_key_file
from operator_network import fetch_url, send_request, wait_for_health, wait_until

ORIGIN, WITNESS_NAME, WITNESS_ADDRESS = "example.org/hearth", "witness.example.org/hearth", "127.0.0.1:7800"


def configure_cosigner(network, key):
    network.stop_nodes(*network.replicas)
    for name in network.replicas:
        network.update_config(name, options={"cosigners": [{"url": f"http://{WITNESS_ADDRESS}", "key": key}]})
    network.start_nodes(*network.replicas, wait=False)
    wait_for_health(network, network.replicas)


def submit_fork(network, name, old_size=0):
    """Returns the cosigner's status for a larger tree that only the key of the replica `name` signs."""
    text = f"{ORIGIN}\n1000000\n{base64.b64encode(hashlib.sha256(b'fork').digest()).decode()}\n".encode()
    key_id = bytes.fromhex(network.fetch_replica_status(name)["verifier_key"].split("+")[1])
    signature = read_key_file(f"network/{name}/node.key").sign(text).signature
    note = text + f"\n— {ORIGIN} {base64.b64encode(key_id + signature).decode()}\n".encode()
    return send_request(f"http://{WITNESS_ADDRESS}/add-checkpoint", f"old {old_size}\n\n".encode() + note)[0]


def cosigns_append(network):
    """Appends an entry, and returns whether a checkpoint that covers it gets the cosigner's line."""
    index = network.append_submissions([network.sign_advisory("stable", "package", "1")])[0]
    urls = [f"{network.get_url(name)}/checkpoint?min_size={index + 1}" for name in network.replicas]
    return bool(wait_until(lambda: any(status == 200 and f"— {WITNESS_NAME} ".encode() in note for status, note in map(fetch_url, urls)), 30))
