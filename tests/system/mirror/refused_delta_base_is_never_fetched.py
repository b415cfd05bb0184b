#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise (docs/deltas.md): a volunteer's cache that is sending 8 responses or more fetches a base after the third response that lacked it.
# Trigger: the third response that lacks a base goes to an operator without credit. Then 50 go to an operator with credit.
# Expected: the cache fetches the base for the second operator.
# Got: it never does, because only a count of exactly 3 starts the download.
# CONTROL=1 omits the first operator's three requests.
import socket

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


def read_blob_reference(path):
    """Returns the id and the NAR size of the incompressible stored blob at `path`."""
    header = open(path, "rb").read(64)
    sizes = [struct.unpack_from("<Q", header, offset)[0] for offset in range(56)]
    return os.path.basename(path), next(size for size in sizes if abs(size - os.path.getsize(path)) < 50_000)


def format_request(authorization, blob, base=None):
    headers = {"Authorization": authorization, "hearth-size": str(blob[1]), "hearth-placement": "7"}
    if base:
        headers |= {"hearth-delta-base": base[0], "hearth-delta-base-size": str(base[1])}
    return f"/blobs/{blob[0][:2]}/{blob[0]}", headers


def request_first_byte(*arguments):
    path, headers = format_request(*arguments)
    return send_request(CACHE_URL + path, headers={**headers, "Range": "bytes=0-0"})[0]


def open_unread_response(*arguments):
    path, headers = format_request(*arguments)
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect(("127.0.0.1", 7490))
    connection.sendall((f"GET {path} HTTP/1.1\r\nHost: cache\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n").encode())
    return connection


def check_case(network):
    network.start_network()
    recipes = ""
    for index in range(20):
        os.makedirs(f"{network.collection}/sources/data-{index}")
        open(f"{network.collection}/sources/data-{index}/file", "wb").write(os.urandom(3_000_000 if index else 9_000_000))
        recipes += f'[[package]]\nname = "data-{index}"\nversion = "1"\nimport = {{ path = "sources/data-{index}" }}\n'
    network.publish_release(recipes)
    paths = [network.get_blob_path(name, blob_id) for name in network.list_nodes("mirror") for blob_id in network.list_blob_ids(name)]
    blobs = {read_blob_reference(path) for path in paths if os.path.getsize(path) > 2_000_000}
    base, *other_blobs, target = sorted(blobs, key=lambda blob: blob[1])
    network.stop_node("builder-0")
    open(network.get_config_path("builder-0"), "a").write('\n[serve_cache]\nlisten = "127.0.0.1:7490"\nmax_bytes = 40_000_000\n')
    network.start_node("builder-0")
    keys = [create_builder_key(network, index) for index in (1, 2)]
    debtor, creditor = (wait_until(lambda key=key: fetch_authorization(network, key), 60) for key in keys)
    require(debtor and creditor, "no scheduler lists the cache")
    require(wait_until(lambda: request_first_byte(creditor, target) == 206, 20), "the cache does not serve the target")
    connections = [open_unread_response(creditor, target) for _ in range(9)]
    time.sleep(0.5)
    statuses = [(request_first_byte(debtor, blob), request_first_byte(creditor, target))[0] for blob in other_blobs]
    require(statuses[-1] == 429, f"the first operator still has credit: {statuses}")
    for authorization in [debtor] * (0 if IS_CONTROL else 3) + [creditor] * 50:
        status = request_first_byte(authorization, target, base)
        require(status in (206, 226), f"the cache answers {status} for the stored target")
    is_fetched = bool(wait_until(lambda: glob.glob(network.get_data_directory("builder-0") + f"/served/blobs/*/{base[0]}"), 5))
    for connection in connections:
        connection.close()
    return is_fetched, f"after 50 responses that lacked it, the cache has the base: {is_fetched}"


run_case(check_case)
