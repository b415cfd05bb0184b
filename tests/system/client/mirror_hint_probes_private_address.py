#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise B10 (no trust in the fetch source): a public mirror directs no traffic into a client's private network.
# Trigger: a public mirror names the private address of a host in the client's home that runs no peer. The script's own UDP socket
#   listens there. The client installs with `--peers hints`.
# Expected: that host receives nothing.
# Got: it receives the client's probe.
# CONTROL=1 has the mirror name no address.
import struct
import subprocess
import sys

from home_network import HomeNetwork, create_home, get_prefix
from operator_network import IS_CONTROL, create_package, exit_with

LISTENER_HOST, LISTENER_PORT = "192.168.1.3", 5000
LISTENER_PROGRAM = f"""
import socket
listener = socket.socket(type=socket.SOCK_DGRAM)
listener.bind(("{LISTENER_HOST}", {LISTENER_PORT}))
print("ready", flush=True)
while True:
    print(len(listener.recv(2000)), flush=True)
"""

network = HomeNetwork(operator_count=3, mirror_count=1)
create_home(1, "client", "listener", "announcer")
network.publish([create_package("tool", synthetic={"output_bytes": 2_000_000})], wait_seconds=120)
listener = network.processes["listener"] = subprocess.Popen([*get_prefix("listener"), sys.executable, "-c", LISTENER_PROGRAM], stdout=subprocess.PIPE, text=True)
if listener.stdout.readline() != "ready\n":
    raise RuntimeError("the UDP listener did not start")
if not IS_CONTROL:
    url = f"{network.get_url('mirror-1')}/v1/peers?lan={LISTENER_HOST}"
    subprocess.run([*get_prefix("announcer"), "curl", "-fsS", "--max-time", "30", "--data-binary", "@-", url], input=struct.pack("<H", LISTENER_PORT), check=True)
# On a busy machine, a hint can arrive after its timeout.
for index in range(5):
    network.init_client(f"client-{index}")
    network.run("install", "tool", "--peers", "hints", home=f"client-{index}", prefix=get_prefix("client"))
network.stop_nodes("listener")
datagram_sizes = listener.stdout.read().split()
exit_with(int(bool(datagram_sizes)), f"during 5 installs, a host that runs no peer received {len(datagram_sizes)} datagrams")
