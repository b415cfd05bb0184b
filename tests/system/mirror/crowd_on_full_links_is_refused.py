#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises M17 (docs/blobs.md: "An overloaded mirror costs time"), M3 (a refusal needs 8 s "without progress") and B8.

Trigger: 50 users install 40 packages of 300 kB at once, from three healthy mirrors with links of 1 MB/s. That needs 200 s.
Expected: no install is refused while the links are busy and the install receives other outputs. The script watches 145 s.
Seen: many exit 4 after 130 s, "is overloaded", because one blob got 429 for 128 s while the install's other blobs arrived.
CONTROL=1 has links of 5 MB/s.
"""

import glob
import shutil
import subprocess
import time

import mirror_devnet as base

LINK_BYTES_PER_SECOND = 5_000_000 if base.IS_CONTROL else 1_000_000
CLIENT_COUNT, WATCHED_SECONDS = 50, 145
NAMES = [f"package-{index}" for index in range(40)]


def limit_links(ports):
    commands = ["ip link set lo mtu 1500 gso_max_segs 1", "tc qdisc add dev lo root handle 1: htb"]
    for index, port in enumerate(ports, 1):
        commands += [
            f"tc class add dev lo parent 1: classid 1:{index} htb rate {LINK_BYTES_PER_SECOND}bps burst 32k cburst 32k quantum 1514",
            f"tc qdisc add dev lo parent 1:{index} pfifo limit 200",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{index}",
        ]
    for command in commands:
        subprocess.run(command.split(), check=True)


def count_downloaded_outputs(home):
    return len(glob.glob(f"{home}/**/" + "[0-9a-f]" * 64 + "*", recursive=True, include_hidden=True))


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    network.publish_release("".join(base.format_synthetic_package(name, 1, 300_000) for name in NAMES))
    first_home = network.create_home()
    homes = [shutil.copytree(first_home, f"{first_home}-{index}", symlinks=True) for index in range(CLIENT_COUNT)]
    network.wait_for_health(mirrors)
    limit_links(network.urls[name].rsplit(":", 1)[1] for name in mirrors)
    start_time = time.monotonic()
    for home in homes:
        network.start_process(home, ["hearth", "-q", "--home", home, "install", *NAMES], home + ".log")
        time.sleep(0.1)
    list_statuses = lambda: [network.children[home].poll() for home in homes]
    is_finished = lambda: None not in list_statuses()
    base.wait_until(is_finished, start_time + 100 - time.monotonic(), 1)
    earlier_counts = {home: count_downloaded_outputs(home) for home in homes}
    base.wait_until(is_finished, start_time + WATCHED_SECONDS - time.monotonic(), 1)
    statuses = list_statuses()
    refused_homes = [home for home, status in zip(homes, statuses) if status]
    counts = sorted(map(count_downloaded_outputs, refused_homes))
    progressing_count = sum(count_downloaded_outputs(home) > earlier_counts[home] for home in refused_homes)
    error = " ".join(open(refused_homes[0] + ".log").read().split())[:220] if refused_homes else ""
    return not refused_homes, (
        f"of {CLIENT_COUNT} installs, {statuses.count(0)} finished, {statuses.count(None)} continue and {len(refused_homes)} were refused, "
        f"with {counts} of {len(NAMES)} outputs downloaded; {progressing_count} of those got outputs after second 100; {error}")


base.run_case(check_case)
