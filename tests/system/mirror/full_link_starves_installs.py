#!/usr/bin/env python3
# Promise: a mirror whose link is full keeps it busy, and serves installs before builders (docs/blobs.md, "Full links").
# Trigger: the only mirror that a client can use has a link of 2 MB/s, and 200 builders download from it without a pause.
# Expected: once the first downloads have ended, an install of 2 MB takes under 30 s, and the builders get 90% of the link.
# CONTROL=1 has 2 builders.
# Tier: timed
import http.client
from nginx_server import start_nginx
from package_devnet import *

LINK_BYTES_PER_SECOND = 2_000_000
BUILDER_COUNT = 2 if IS_CONTROL else 200
RANGE_BYTES = 100_000
# Of each 1,514 bytes on the link.
PAYLOAD_SHARE = 1448 / 1514


def limit_link(port):
    for command in [
        "ip link set lo mtu 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {LINK_BYTES_PER_SECOND}bps burst 32k cburst 32k quantum 1514",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1",
    ]:
        subprocess.run(command.split(), check=True)


def download_until(stop, port, blob_id, received_sizes):
    """Downloads as a builder does, and appends the size of each read."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)
    while not stop.is_set():
        try:
            connection.request("GET", f"/blobs/{blob_id[:2]}/{blob_id}", headers={"Priority": "u=7", "Range": f"bytes=0-{RANGE_BYTES - 1}"})
            response = connection.getresponse()
            while chunk := response.read(16384):
                received_sizes.append(len(chunk) if response.status == 206 else 0)
            stop.wait(int(response.getheader("Retry-After", 0)))
        except (OSError, http.client.HTTPException):
            connection.close()


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", 1, 2_000_000))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 20), "the output has fewer than 3 copies")
    url = network.urls["mirror-0"]
    if os.environ.get("BUFFERING_PROXY"):
        url = start_nginx(network, 9200, f"proxy_pass {url}; proxy_http_version 1.1;")
    port = int(url.rsplit(":", 1)[1])
    home = network.create_home("--no-mirrors", f"--source={url}")
    limit_link(port)
    stop, received_sizes = threading.Event(), []
    for _ in range(BUILDER_COUNT):
        threading.Thread(target=download_until, args=(stop, port, blob_id, received_sizes), daemon=True).start()
    require(wait_until(lambda: sum(received_sizes) > 2 * 200 * RANGE_BYTES, 90), "the builders receive nothing")

    start_time, start_bytes = time.monotonic(), sum(received_sizes)
    time.sleep(10)
    goodput = (sum(received_sizes) - start_bytes) / (time.monotonic() - start_time) / (LINK_BYTES_PER_SECOND * PAYLOAD_SHARE)
    start_time = time.monotonic()
    result = network.run_hearth("-q", "--home", home, "install", "tool", timeout_seconds=200)
    duration = time.monotonic() - start_time
    stop.set()
    is_served = result.returncode == 0 and duration < 30 and goodput >= 0.9
    return is_served, f"builders got {goodput:.0%} of the link; install: exit status {result.returncode} after {duration:.1f} s"


run_case(check_case)
