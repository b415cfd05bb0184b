#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: uploads survive a stalled mirror, and the vouchers of a blob send it once (M9, docs/transfer.md#the-life-of-an-output).

Trigger: 60 builders produce outputs of 200 kB that take 27% of the three mirrors' inbound links. The mirrors are paused once, for 8 s.
Expected: from 40 to 70 s after the pause, the mirrors store at least two thirds of the outputs that are built in that time.
CONTROL=1 omits the pause. PAUSED_MIRROR_COUNT=1 PAUSE_SECONDS=20 pauses only one mirror.
"""
# Tier: timed

import re
import threading

from mirror_devnet import *

PAUSED_MIRROR_COUNT = 0 if IS_CONTROL else int(os.environ.get("PAUSED_MIRROR_COUNT", "3"))
PAUSE_SECONDS = float(os.environ.get("PAUSE_SECONDS", "8"))
LINK_BYTES_PER_SECOND = 1_500_000
OUTPUT_BYTES = 200_000
RELEASE_PACKAGE_COUNT = 6
RELEASE_INTERVAL_SECONDS = 1


def limit_inbound_links(ports):
    commands = ["ip link set lo mtu 1500 gso_max_segs 1", "tc qdisc add dev lo root handle 1: htb"]
    for index, port in enumerate(ports, 1):
        commands += [
            f"tc class add dev lo parent 1: classid 1:{index} htb rate {LINK_BYTES_PER_SECOND}bps burst 32k cburst 32k quantum 1514",
            f"tc qdisc add dev lo parent 1:{index} pfifo limit 200",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{index}",
        ]
    for command in commands:
        subprocess.run(command.split(), check=True)


def read_inbound_bytes():
    statistics = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True, check=True).stdout
    return sum(map(int, re.findall(r"Sent (\d+) bytes", statistics)))


def publish_releases(network, package_names, stop_event):
    """Adds packages to the channel at a constant rate, and appends their names to `package_names`."""
    start_time = time.monotonic()
    while not stop_event.wait(RELEASE_INTERVAL_SECONDS / 10):
        package_count = RELEASE_PACKAGE_COUNT * int((time.monotonic() - start_time) / RELEASE_INTERVAL_SECONDS + 1)
        if package_count > len(package_names):
            names = [f"library-{index}" for index in range(package_count)]
            with open(f"{network.collection}/packages.toml", "w") as file:
                file.writelines(format_synthetic_package(name, 1, OUTPUT_BYTES) for name in names)
            if network.run_hearth("-q", "publish", network.collection, "--channel", "stable").returncode == 0:
                package_names[:] = names


def measure_period(network, package_names, duration_seconds):
    """Returns the packages that were published, the outputs that were stored, and the bytes that the mirrors received."""

    def list_stored_ids():
        return {name for mirror in network.list_nodes("mirror") for name in network.list_blob_ids(mirror) if len(name) == 64}

    earlier_count, earlier_ids, earlier_bytes = len(package_names), list_stored_ids(), read_inbound_bytes()
    time.sleep(duration_seconds)
    result = len(package_names) - earlier_count, len(list_stored_ids() - earlier_ids), read_inbound_bytes() - earlier_bytes
    log_message(f"{duration_seconds} s: {result[0]} packages published, {result[1]} outputs stored, {result[2] / 1e6:.0f} MB received")
    return result


def check_case(network):
    network.start_network("--operators", 60, "--slots", 1)
    mirrors = network.list_nodes("mirror")
    limit_inbound_links(network.urls[name].rsplit(":", 1)[1] for name in mirrors)
    package_names, stop_event = [], threading.Event()
    threading.Thread(target=publish_releases, args=(network, package_names, stop_event), daemon=True).start()
    try:
        time.sleep(5)
        published_count, stored_count, _ = measure_period(network, package_names, 15)
        require(stored_count > 0.8 * published_count > 0, f"before the pause, the mirrors stored {stored_count} of {published_count} outputs")
        for name in mirrors[:PAUSED_MIRROR_COUNT]:
            os.kill(network.pids[name], signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        for name in mirrors[:PAUSED_MIRROR_COUNT]:
            os.kill(network.pids[name], signal.SIGCONT)
        for _ in range(4):
            measure_period(network, package_names, 10)
        published_count, stored_count, received_bytes = measure_period(network, package_names, 30)
    finally:
        stop_event.set()
    return stored_count >= published_count * 2 / 3, (
        f"from 40 to 70 s after {PAUSED_MIRROR_COUNT} mirrors had paused for {PAUSE_SECONDS:.0f} s, {published_count} packages were published,"
        f" and the mirrors received {received_bytes / 1e6:.0f} MB and stored {stored_count} outputs of {stored_count * OUTPUT_BYTES / 1e6:.0f} MB"
    )


run_case(check_case)
