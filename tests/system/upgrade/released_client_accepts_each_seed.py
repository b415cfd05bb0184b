#!/usr/bin/env python3
"""Promise: a client of c4c34014 installs what an upgraded log binds.
Trigger: one package gets a unanimous seed. A chain of eight is built while a follower is paused, so it gets majorities' seeds.
Expected: the seeds state those divisors, and both clients install both packages.
CONTROL=1 pauses no replica.
"""

import os
import re
import signal
import struct

from operator_network import HEARTH, IS_CONTROL, Network, create_package, exit_with, fetch_url


def list_divisors():
    _, leaves = fetch_url(network.get_url(leader) + "/v1/entries?start=0")
    seeds = dict.fromkeys(re.findall(rb".{24}divisor1", leaves, re.DOTALL))
    return [struct.unpack("<d", seed[16:24])[0] for seed in seeds]


network = Network(replica_count=5, mirror_count=1, binary=os.environ["HEARTH_C4C34014"])
replicas, others = network.list_nodes("log"), network.list_nodes("mirror", "scheduler", "builder")
network.stop_nodes(*others, *replicas)
network.binary = HEARTH
network.start_nodes(*replicas)
network.start_nodes(*others)
leader, *followers = sorted(network.list_nodes("log"), key=lambda name: network.fetch_replica_status(name)["role"] != "leader")
network.publish([create_package("tool")])
if not IS_CONTROL:
    network.processes[followers[-1]].send_signal(signal.SIGSTOP)
chain = [create_package(f"level{index}", build_dependencies=[f"level{index - 1}"] if index else []) for index in range(8)]
network.publish([create_package("tool"), *chain])
network.processes[followers[-1]].send_signal(signal.SIGCONT)
divisors = list_divisors()
if divisors != [1] + [1 if IS_CONTROL else 20] * len(chain):
    exit_with(1, f"the seeds have the divisors {divisors}")
for home, binary in (("released", os.environ["HEARTH_C4C34014"]), ("current", None)):
    network.init_client(home, binary=binary)
    result = network.run("install", "tool", "level7", home=home, binary=binary, check=False)
    if result.returncode:
        exit_with(1, f"the {home} client exits {result.returncode}: {result.stderr}")
exit_with(0, f"both clients accept the divisors {divisors}")
