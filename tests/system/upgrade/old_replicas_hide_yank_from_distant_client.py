#!/usr/bin/env python3
# CI: skipped, it needs a released binary
"""Promises C15 (a yank that the sources omit refuses the install) and O25 (clients and nodes upgrade in any order).

Trigger: the replicas still run a58d3112. A client with a round trip of 400 ms to them installs `app` just after its yank, and its first
source is a static copy from before the yank. Every node is healthy.
Expected: the install is refused, as that of a client of a58d3112 is on the same link.
CONTROL=1 runs this version on the replicas.
"""
# Tier: timed

import asyncio

from delay_proxy import LOOP, copy_delayed
from mirror_devnet import *

RELEASED_HEARTH = "hearth" if IS_CONTROL else os.environ["HEARTH_A58D3112"]
ROUND_TRIP_SECONDS = float(os.environ.get("ROUND_TRIP_SECONDS", 0.4))
CLIENT_GROUP_ID = 4242


def delay_client_connections(ports):
    """Adds the round trip to the TCP handshake and to each exchange of the client's connections to `ports`."""
    rules = []
    for port in ports:

        async def relay_connection(client_reader, client_writer, port=port):
            await asyncio.sleep(ROUND_TRIP_SECONDS)
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            directions = ((client_reader, server_writer), (server_reader, client_writer))
            await asyncio.gather(*(copy_delayed(*each, ROUND_TRIP_SECONDS / 2) for each in directions))

        server = asyncio.run_coroutine_threadsafe(asyncio.start_server(relay_connection, "127.0.0.1", 0), LOOP).result()
        rules.append(f"meta skgid {CLIENT_GROUP_ID} tcp dport {port} redirect to :{server.sockets[0].getsockname()[1]};")
    table = "table ip delay {\nchain output { type nat hook output priority -100; " + " ".join(rules) + " }\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def check_case(network):
    network.binary = RELEASED_HEARTH
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("app", 1))
    time.sleep(1)
    copy_directory = f"{network.work_directory}/static-copy"
    os.kill(network.pids["mirror-0"], signal.SIGSTOP)
    subprocess.run(["cp", "-a", network.get_data_directory("mirror-0"), copy_directory], check=True)
    os.kill(network.pids["mirror-0"], signal.SIGCONT)
    network.run_hearth("yank", "--channel", "stable", "app", 1, "-m", "It has a flaw.", must_succeed=True)

    def install_package(binary):
        command = [binary, "--home", network.create_home(), "install", "app", "--source", copy_directory]
        return subprocess.run(command, capture_output=True, text=True, timeout=60, group=CLIENT_GROUP_ID)

    require(wait_until(lambda: install_package("hearth").returncode == 3, 10), "without the delay, the install is not refused")
    delay_client_connections(int(network.urls[name].rsplit(":", 1)[1]) for name in network.list_nodes("log"))
    pairs = [(install_package(RELEASED_HEARTH), install_package("hearth")) for _ in range(4)]
    released_statuses, statuses = ([result.returncode for result in results] for results in zip(*pairs))
    require(0 not in released_statuses, f"the released client exits with {released_statuses}")
    return 0 not in statuses, f"the released client exits with {released_statuses}, and this one with {statuses}: {format_output(pairs[0][1])[:300]}"


run_case(check_case)
