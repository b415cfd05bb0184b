#!/usr/bin/env python3
# CI: required
# Promise: O1 and B2 (the log survives the failure of a minority), L11 (an election follows), L15 (a follower forwards
#   appends), and L9 (an excess of requests gets 429).
# Trigger: the replicas have the kernel's default hard limit of 4,096 descriptors. 5,000 clients cannot reach the leader,
#   so each sends one append through a follower, as docs/log.md#http-api describes. At that moment the leader hangs.
# Expected: no follower exits, and the two followers elect a leader that gives a receipt within 25 s.
# CONTROL=1 has 500 clients.
import resource
import signal
import socket
import subprocess
import time

from core_network import MockedNetwork, encode_list
from operator_network import IS_CONTROL, exit_with, wait_for_health, wait_until

DESCRIPTOR_LIMIT, CLIENT_COUNT, PAUSE_SECONDS = 4_096, 500 if IS_CONTROL else 5_000, 5

hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if hard_limit < CLIENT_COUNT + 100:
    raise RuntimeError(f"RLIMIT_NOFILE is {hard_limit}, and the clients need {CLIENT_COUNT + 100}")
resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
network = MockedNetwork(has_mirror=False)
for name in network.replicas:
    network.stop_nodes(name)
    with open(f"network/{name}.log", "ab") as log:
        command = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", network.binary, "node", "log", "--config", f"network/{name}/config.toml"]
        network.processes[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    if not wait_for_health(network, network.replicas):
        raise RuntimeError(f"{name} is unhealthy after its restart")
leader = next(name for name in network.replicas if network.fetch_replica_status(name)["role"] == "leader")
followers = [name for name in network.replicas if name != leader]

clients = []
for index in range(CLIENT_COUNT):
    port = int(network.get_url(followers[index % 2]).rpartition(":")[2])
    connection = socket.create_connection(("127.0.0.1", port), source_address=(f"127.1.{index // 250}.{index % 250 + 1}", 0))
    body = encode_list([network.sign_advisory("stable", f"package-{index}", "1", False)])
    head = f"POST /v1/append HTTP/1.1\r\nHost: log\r\nhearth-unreachable: {leader[4:]}\r\nContent-Length: {len(body)}\r\n\r\n"
    clients.append((connection, head.encode() + body))
network.processes[leader].send_signal(signal.SIGSTOP)
for connection, request in clients:
    connection.sendall(request)
time.sleep(PAUSE_SECONDS)
for connection, _ in clients:
    connection.close()
network.replicas, network.leader_name = followers, followers[0]

has_receipt = wait_until(lambda: network.try_append([network.sign_advisory("stable", "probe", "1", False)], timeout_seconds=2), 20)
exited_names = [name for name in followers if network.processes[name].poll() is not None]
exit_with(
    int(bool(exited_names) or not has_receipt),
    f"{len(exited_names)} of 2 followers exited, and an append {'got a' if has_receipt else 'got no'} receipt within 25 s of the leader's failure",
)
