#!/usr/bin/env python3
# CI: skipped, it is an open bug
"""Promise: U9 and B3 (`status` says whether a package is installable; one node that is cut off changes no answer).

Trigger: one of four mirrors cannot reach the other three, while clients, builders and replicas reach all four.
Each mirror is cut off in turn, and a release is published meanwhile.
Expected: after `publish --wait` and an install have exited 0, `status` shows the installed package as installable.
CONTROL=1 cuts no link.
"""

import os
import subprocess

from operator_network import IS_CONTROL, Network, create_package, exit_with

FIRST_GROUP_ID = 20000


def cut_off_mirror(number):
    """Resets the connections between mirror `number` and the other mirrors, which each run with their own group id."""
    pairs = [pair for other in range(1, 5) if other != number for pair in ((number, other), (other, number))]
    rules = "".join(f"meta skgid {FIRST_GROUP_ID + source} tcp dport {7600 + target} reject with tcp reset\n" for source, target in pairs)
    script = f"table inet faults {{}}\nflush table inet faults\ntable inet faults {{\nchain output {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


network = Network(mirror_count=4)
original_group_id = os.getgid()
for number in range(1, 5):
    network.stop_nodes(f"mirror-{number}")
    os.setgid(FIRST_GROUP_ID + number)
    network.start_nodes(f"mirror-{number}")
    os.setgid(original_group_id)
wrong_answers, query_count = [], 0
for number in range(1, 5):
    if not IS_CONTROL:
        cut_off_mirror(number)
    names = [f"p{number}-{index}" for index in range(8)]
    network.publish([create_package(name) for name in names], wait_seconds=20)
    network.init_client(home := f"client-{number}")
    network.run("install", *names, home=home)
    for name in names * 3:
        package = network.run_json("status", name, home=home)["package"]
        query_count += 1
        if package["status"] != "installable":
            wrong_answers.append((number, name, package["status"], package["detail"]))
exit_with(int(bool(wrong_answers)), f"{len(wrong_answers)} of {query_count} answers deny an installed package: {wrong_answers[:1]}")
