#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise M3: "With every source bad, an install ends after 8 s and names each failure."
# Trigger: the only sources are three static hosts with valid evidence. Each serves the first 10 MB of a 20 MB blob, and then sends
# corrupt bytes at 3 kB/s.
# Expected: exit status 4 within 20 s.
# Got: the install ends much later.
# CONTROL=1 has hosts that send no byte of a blob.
from package_devnet import *

CHUNK_BYTES = 0 if IS_CONTROL else int(os.environ.get("CHUNK_BYTES", 3000))
VALID_BYTES = 0 if IS_CONTROL else 10_000_000


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", 1, 20_000_000))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 20), "the output has fewer than 3 copies")
    blob = open(network.get_blob_path("mirror-0", blob_id), "rb").read()

    def write_body(path, body, connection):
        if blob_id not in path:
            return connection.write(body)
        valid_length = max(0, VALID_BYTES - blob.find(body[:256]))
        connection.write(body[:valid_length])
        for second in range(300):
            remaining_length = len(body) - valid_length - second * CHUNK_BYTES
            if remaining_length <= 0:
                break
            connection.write(bytes(min(CHUNK_BYTES, remaining_length)))
            time.sleep(1)

    urls = [start_proxy(network.urls[name], lambda path, body: None if path.startswith("/v1/") else body, write_body=write_body)
            for name in network.list_nodes("mirror")]
    home = network.create_home("--no-mirrors", *(f"--source={url}" for url in urls))
    start_time = time.monotonic()
    result = network.run_hearth("-q", "--home", home, "install", "tool", timeout_seconds=150)
    duration = time.monotonic() - start_time
    return duration <= 20, f"install: exit status {result.returncode} after {duration:.1f} s: {format_output(result)}"


run_case(check_case)
