#!/usr/bin/env python3
# Promise M12: a volunteer's cache answers 403 to non-operators.
# Trigger: an operator fetches the list of caches with a builder key. That key is revoked, and the curators suspend the operator, the only form of removal.
# 30 s later it requests the cache's probe with its old access key, until the owner's max_monthly_bytes (200 MB here) is spent.
# Expected: 403, and the cache keeps serving the other operators.
# Got: 200 until the limit, and then 503 for every operator, also after a restart.
# CONTROL=1 sends those requests without the access key.
import blake3, nacl.signing

from package_devnet import *

CACHE_URL = "http://127.0.0.1:7490"


def create_builder_key(network, operator_index):
    key = nacl.signing.SigningKey.generate()
    run_operator_command(network, operator_index, "delegate", bytes(key.verify_key).hex())
    return key


def run_operator_command(network, operator_index, *arguments):
    network.run_hearth("operator", "--root-key", f"{network.directory}/keys/operator-{operator_index}.key", *arguments, must_succeed=True)


def fetch_authorization(network, key):
    """Returns the `Authorization` header of the operator of `key` for the only listed cache, or None."""
    page = send_request(network.urls["log-0"] + "/v1/entries?start=0&wait_ms=100")[1]
    network_id = blake3.blake3(b"hearth/charter\0\1" + page[18:16 + struct.unpack_from("<I", page, 12)[0]]).digest()
    signature = key.sign(b"hearth/cache-list-request\0\1" + network_id).signature
    status, body = send_request(network.urls["scheduler-0"] + "/v1/caches", bytes(key.verify_key) + signature)
    if status == 200 and len(body) > 60:
        return f"Bearer {struct.unpack_from('<H', body, 8)[0]}.{int.from_bytes(body[-16:], 'little'):x}"


def request_probe(authorization):
    return send_request(CACHE_URL + "/v1/probe", headers={"Authorization": authorization})[0]


def check_case(network):
    network.start_network()
    network.stop_node("builder-0")
    open(network.get_config_path("builder-0"), "a").write('\n[serve_cache]\nlisten = "127.0.0.1:7490"\nmax_monthly_bytes = 200_000_000\n')
    network.start_node("builder-0")
    honest_key, removed_key = create_builder_key(network, 1), create_builder_key(network, 4)
    removed_authorization = wait_until(lambda: fetch_authorization(network, removed_key), 60)
    require(removed_authorization and request_probe(removed_authorization) == 200, "the cache does not serve an operator")
    network.stop_node("builder-4")
    run_operator_command(network, 4, "revoke", bytes(removed_key.verify_key).hex())
    network.set_active_operators(4)
    time.sleep(30)
    honest_authorization = fetch_authorization(network, honest_key)
    served_count = sum(request_probe("Bearer 4.0" if IS_CONTROL else removed_authorization) == 200 for _ in range(200))
    time.sleep(6)
    network.restart_nodes(["builder-0"])
    status = wait_until(lambda: request_probe(honest_authorization), 30)
    return served_count == 0 and status == 200, f"the removed operator got {served_count} MiB; after a restart, another operator gets HTTP {status}"


run_case(check_case)
