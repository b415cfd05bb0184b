#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise M3 and docs/blobs.md#fetching: a slow source that sends valid bytes is not refused.

Trigger: the only source limits each response to 32 kB/s after its first 2 MiB, as nginx does with `limit_rate_after 2m; limit_rate 32k`.
The output has 3 MB, and every byte is valid.
Expected: the install succeeds, after about 30 s.
Seen: exit status 4 after about 14 s, because the probe of the blob's first 256 KiB is fast.
CONTROL=1 has no limit.
"""

from package_devnet import *

FAST_BYTES = 1 << (30 if IS_CONTROL else 21)


def write_body(path, body, connection):
    connection.write(body[:FAST_BYTES])
    for offset in range(FAST_BYTES, len(body), 3200):
        connection.write(body[offset:offset + 3200])
        time.sleep(0.1)


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", 1, 3_000_000))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 20), "the output has fewer than 3 copies")
    url = start_proxy(network.urls["mirror-0"], write_body=write_body)
    home = network.create_home("--no-mirrors", f"--source={url}")
    start_time = time.monotonic()
    result = network.run_hearth("-q", "--home", home, "install", "tool", timeout_seconds=150)
    duration = time.monotonic() - start_time
    return result.returncode == 0, f"install: exit status {result.returncode} after {duration:.1f} s: {format_output(result)}"


run_case(check_case)
