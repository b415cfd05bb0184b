#!/usr/bin/env python3
# Promise: B6 ("scheduling must not stall or starve other work"), B4 with an untrusted operator.
# Trigger: one operator of five repeats one signed poll of 100 kB on CONNECTIONS (8,000) connections to the planner, which has one core.
#   CONTROL=1 uses one connection.
# Expected: each release of one package, which the other four operators can build, is installable within 15 s.
# Got: releases take tens of seconds, or time out.
import os, struct, time
import blake3, nacl.signing
from overload_cluster import *


def check_polls(cluster):
    idle_seconds = [time_small_release(cluster, 60) for _ in range(3)][-1]
    network_id = blake3.blake3(b"hearth/charter\0\1" + fetch_leaves(cluster.find_leader(), 0)[0][2:]).digest()
    key = nacl.signing.SigningKey.generate()
    cluster.require_success("operator", "--root-key", cluster.key_directory / "mock.key", "delegate", bytes(key.verify_key).hex())
    run_count = get_setting("LISTED_RUNS", 2000)
    poll = struct.pack("<QI12sIIQQI?I", time.time_ns() // 1000, 12, b"x86_64-linux", 0, 0, 0, 0, 0, False, run_count) + bytes(50 * run_count + 12)
    poll += bytes(key.verify_key) + key.sign(b"hearth/poll\0\1" + network_id + poll).signature
    schedulers = cluster.get_nodes("scheduler")
    planner, cores = cluster.find_planner(), sorted(os.sched_getaffinity(0))
    for pid in [os.getpid()] + [node.process.pid for node in cluster.nodes]:
        set_affinity(pid, cores[:1] if pid in [node.process.pid for node in schedulers] else cores[1:])
    connection_count = 1 if IS_CONTROL else get_setting("CONNECTIONS", 8000) // len(schedulers)
    loads = [start_load(cluster, node, connection_count, "/v1/poll", poll) for node in schedulers]
    time.sleep(10)
    durations, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline:
        durations.append(time_small_release(cluster, 60))
        time.sleep(1)
    health = send_request(planner.port, "/health", timeout=5)[:2]
    responses = [stop_load(load) for load in loads]
    peak_memory = Path(f"/proc/{planner.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    return max(durations) <= 15, (f"slowest of {len(durations)} releases: {max(durations)} s (idle: {idle_seconds} s, afterwards: "
                                  f"{time_small_release(cluster, 60)} s); polls: {responses}; /health: {health}; the planner's peak memory: {int(peak_memory) // 1000} MB")


run_case(check_polls, operator_count=4, external_operators=["mock"], scheduler_count=get_setting("SCHEDULERS", 1), mirror_count=3)
