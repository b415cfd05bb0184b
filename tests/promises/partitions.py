"""Loopback proxies between the nodes, which delay, reorder, reset and partition their connections."""

import asyncio
import contextlib
import ctypes
import multiprocessing
import random
import socket
import threading
import time
from collections.abc import Iterable, Iterator
from functools import partial
from urllib.parse import urlsplit

from history import History
from network import Network, Node

CONNECTED, BLOCKED, RESET, REORDERED = range(4)
MAX_DELAY_SECONDS = 0.004
MAX_REORDER_DELAY_SECONDS = 0.3
# Longer than the 6 s after which a scheduler counts as cut off from the log.
MAX_PARTITION_SECONDS = 9
PARTITION_KINDS = ("minority", "leader_requests", "leader_responses", "planner", "reorder", "reset")
# A node, and whether the connections that it accepts or those that it opens are cut. The others still work.
CONNECTION_CUTS = [(node, direction) for node in ("leader", "planner", "mirror") for direction in ("inbound", "outbound")]
# The states of a route's requests, of its responses and of its connections.
RouteStates = tuple[ctypes.c_int, ctypes.c_int, ctypes.c_int]


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, state: ctypes.c_int, connection_state: ctypes.c_int,
    generator: random.Random,
) -> None:  # fmt: skip
    """Delays each read independently, so that pipelined requests on separate connections overtake each other.

    Bytes that were read in state `BLOCKED` arrive after healing, even if the sender has closed its connection.
    """
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            while BLOCKED in (state.value, connection_state.value):
                await asyncio.sleep(0.05)
            if state.value == RESET and generator.random() < 0.3:
                return
            is_reordered = state.value == REORDERED and generator.random() < 0.2
            await asyncio.sleep(generator.uniform(0, MAX_REORDER_DELAY_SECONDS if is_reordered else MAX_DELAY_SECONDS))
            writer.write(data)
            await writer.drain()


async def forward_connection(
    port: int, states: RouteStates, generator: random.Random,
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
) -> None:  # fmt: skip
    with contextlib.closing(writer), contextlib.suppress(OSError):
        upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(
            forward_bytes(reader, upstream_writer, states[0], states[2], generator),
            forward_bytes(upstream_reader, writer, states[1], states[2], generator),
        )


def serve_proxies(routes: list[tuple[socket.socket, int, RouteStates]], seed: str) -> None:
    async def serve_forever() -> None:
        generator = random.Random(seed)
        servers = [
            await asyncio.start_server(partial(forward_connection, port, states, generator), sock=listener)
            for listener, port, states in routes
        ]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    asyncio.run(serve_forever())


class Links:
    """Restarts every node with `url_overrides` that name its own proxy process. Clients dial the nodes directly."""

    def __init__(self, network: Network, seed: int) -> None:
        self.network = network
        context = multiprocessing.get_context("spawn")
        # The state of the bytes from the first node to the second.
        self.states = {
            (sender, receiver): context.RawValue(ctypes.c_int, CONNECTED)
            for sender in network.nodes
            for receiver in network.nodes
        }
        # The state of the connections that the first node opens to the second.
        self.connection_states = {pair: context.RawValue(ctypes.c_int, CONNECTED) for pair in self.states}
        for node in network.nodes:
            routes, overrides = [], "\n[url_overrides]\n"
            for peer in network.nodes:
                if peer.url and peer is not node:
                    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
                    states = (self.states[node, peer], self.states[peer, node], self.connection_states[node, peer])
                    routes.append((listener, urlsplit(peer.url).port, states))
                    overrides += f'"{peer.url}" = "http://127.0.0.1:{listener.getsockname()[1]}"\n'
            context.Process(target=serve_proxies, args=(routes, f"{seed}/{node.name}"), daemon=True).start()
            with node.config_file.open("a") as file:
                file.write(overrides)
        network.restart_nodes(network.binary)

    def set_state(self, senders: Iterable[Node], receivers: list[Node], state: int) -> None:
        for sender in senders:
            for receiver in receivers:
                self.states[sender, receiver].value = state

    def isolate_nodes(self, nodes: list[Node]) -> None:
        others = [node for node in self.network.nodes if node not in nodes]
        self.set_state(nodes, others, BLOCKED)
        self.set_state(others, nodes, BLOCKED)

    def heal_partition(self) -> None:
        self.set_state(self.network.nodes, self.network.nodes, CONNECTED)

    def start_partition(self, kind: str, generator: random.Random) -> None:
        network, replicas = self.network, self.network.get_nodes("log")
        leader = network.find_leader() or generator.choice(replicas)
        planner = (network.list_planners() or network.get_nodes("scheduler"))[0]
        if kind == "minority":
            follower, mirror = generator.choice(replicas), generator.choice(network.get_nodes("mirror"))
            self.isolate_nodes([leader, follower, planner, mirror, *generator.sample(network.get_nodes("builder"), 3)])
        elif kind == "leader_requests":
            self.set_state([leader], replicas, BLOCKED)
        elif kind == "leader_responses":
            self.set_state(replicas, [leader], BLOCKED)
        elif kind == "planner":
            self.isolate_nodes([planner])
        else:
            self.set_state(network.nodes, network.nodes, REORDERED if kind == "reorder" else RESET)

    def inject_partitions(self, history: History, stop: threading.Event, generator: random.Random) -> None:
        for kind in generator.sample(PARTITION_KINDS, len(PARTITION_KINDS)):
            if stop.wait(generator.uniform(4, 8)):
                return
            history.faults.append((time.monotonic(), f"partition {kind}"))
            self.start_partition(kind, generator)
            time.sleep(generator.uniform(2, MAX_PARTITION_SECONDS))
            self.heal_partition()
            history.healed_at = time.monotonic()

    @contextlib.contextmanager
    def cut_connections(self, target: str, direction: str, generator: random.Random) -> Iterator[None]:
        """Applies the element `(target, direction)` of `CONNECTION_CUTS`, independently of any partition."""
        network = self.network
        if target == "leader":
            node = network.find_leader() or generator.choice(network.get_nodes("log"))
        elif target == "planner":
            node = (network.list_planners() or network.get_nodes("scheduler"))[0]
        else:
            node = generator.choice(network.get_nodes(target))
        pairs = [(peer, node) if direction == "inbound" else (node, peer) for peer in network.nodes]
        for pair in pairs:
            self.connection_states[pair].value = BLOCKED
        try:
            yield
        finally:
            for pair in pairs:
                self.connection_states[pair].value = CONNECTED

    def inject_connection_cuts(self, history: History, stop: threading.Event, generator: random.Random) -> None:
        for target, direction in generator.sample(CONNECTION_CUTS, len(CONNECTION_CUTS)):
            if stop.wait(generator.uniform(4, 8)):
                return
            history.faults.append((time.monotonic(), f"cut {direction} connections of {target}"))
            with self.cut_connections(target, direction, generator):
                time.sleep(generator.uniform(2, MAX_PARTITION_SECONDS))
            history.healed_at = time.monotonic()
