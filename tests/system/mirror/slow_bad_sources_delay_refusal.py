#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise M3: "With every source bad, an install ends after 8 s and names each failure."
# Trigger: the only sources are three static hosts with valid evidence. Each sends the first 2,000 bytes of a response for a blob of
#   2 MB, and then zeros at 3 kB/s.
# Expected: exit status 4 within 60 s.
# Got: the install continues, because no frame of 512 KiB has ended.
# CONTROL=1 has hosts that send the same bytes at once.
from package_devnet import *

VALID_BYTES, CHUNK_BYTES, TIMEOUT_SECONDS = 2000, 3000, 60


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", 1, 2_000_000))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 60), "the output has fewer than 3 copies")

    def write_body(path, body, connection):
        if blob_id not in path:
            return connection.write(body)
        connection.write(body[:VALID_BYTES])
        for offset in range(VALID_BYTES, len(body), CHUNK_BYTES):
            connection.write(bytes(min(CHUNK_BYTES, len(body) - offset)))
            time.sleep(0 if IS_CONTROL else 1)

    urls = [start_proxy(network.urls[name], lambda path, body: None if path.startswith("/v1/") else body, write_body=write_body)
            for name in network.list_nodes("mirror")]
    home = network.create_home("--no-mirrors", *(f"--source={url}" for url in urls))
    start_time = time.monotonic()
    result = network.run_hearth("-q", "--home", home, "install", "tool", timeout_seconds=TIMEOUT_SECONDS)
    return result.returncode == 4, f"install: exit status {result.returncode} after {time.monotonic() - start_time:.1f} s: {format_output(result)}"


run_case(check_case)
