"""Clients of the log and the mirrors. Each method performs one operation and records its result."""

import json
import random
import struct
import time

import formats
from collection import PACKAGE_COUNT, SOURCE_PATH, create_packages
from history import Append, BlobRead, CheckpointRead, History, Publication, Query, TileRead
from network import OPERATOR_COUNT, Network, Node, send_request
from primitives import SigningKey

CHANNELS = ("stable", "staging")
FORGING_KEY_COUNT = 4
TILE_WIDTH = 256


class Publisher:
    """Changes two packages and one source file in each release of a channel."""

    def __init__(self, network: Network, history: History, channel: str) -> None:
        self.network, self.history, self.channel = network, history, channel
        self.directory = network.directory / f"collection-{channel}"
        (self.directory / "sources").mkdir(parents=True)
        self.versions = [0] * PACKAGE_COUNT
        # It grows with each collection, so a search for it matches only that collection and later ones.
        self.description = ""

    def publish_change(self, generator: random.Random) -> bool:
        for index in generator.sample(range(PACKAGE_COUNT), 2):
            self.versions[index] += 1
        source = generator.randbytes(2000)
        self.description += "z"
        packages = create_packages([f"{self.channel}.{version}" for version in self.versions], source, self.description)
        (self.directory / SOURCE_PATH).write_bytes(source)
        (self.directory / "packages.toml").write_text("\n".join(package.format_recipe() for package in packages))
        self.history.collections.append(packages)
        exit_status, output = self.network.run_command(
            "publish", self.directory, "--channel", self.channel, "--trust-file", self.network.trust_file,
            "--key-file", self.network.key_directory / "publisher.key",
        )  # fmt: skip
        if exit_status == 0:
            report = json.loads(output)
            self.history.publications.append(
                Publication(
                    time.monotonic(), self.channel, report["release"]["sequence"], report["log_index"], packages
                )
            )
        elif exit_status != 4:
            self.history.errors.append(f"publish exited with status {exit_status}: {output}")
        return exit_status == 0


class LogWorkload:
    def __init__(self, network: Network, history: History, generator: random.Random) -> None:
        self.network, self.history = network, history
        self.replicas = network.get_nodes("log")
        self.leader = self.replicas[0]
        self.followed_count = 0
        self.actions: list[str] = []
        self.outputs: list[str] = []
        self.network_id = formats.compute_network_id(self.read_leaves(self.leader, 0)[0])
        self.forging_keys = [SigningKey(generator.randbytes(32)) for _ in range(FORGING_KEY_COUNT)]
        root_key = network.key_directory / f"operator-{OPERATOR_COUNT - 1}.key"
        for key in self.forging_keys:
            network.require_success("operator", "delegate", key.public_key.hex(), "--root-key", root_key,
                                    "--trust-file", network.trust_file)  # fmt: skip
        self.follow_log(generator)

    def read_leaves(self, node: Node, start: int) -> list[bytes]:
        status, body = send_request(f"{node.url}/v1/entries?start={start}&wait_ms=100")
        leaves = formats.decode_entry_page(body) if status == 200 else []
        self.history.leaves.update((node.name, index, leaf) for index, leaf in enumerate(leaves, start))
        return leaves

    def follow_log(self, generator: random.Random) -> None:
        for leaf in self.read_leaves(generator.choice(self.replicas), self.followed_count):
            self.followed_count += 1
            if leaf[1] == formats.SCHEDULE:
                self.actions += [action for _, action in formats.decode_schedule_items(leaf)]
            elif leaf[1] == formats.BINDING:
                self.outputs += formats.Binding.decode_leaf(0, leaf).list_blobs()

    def choose_action(self, generator: random.Random) -> str:
        """Prefers the newest actions, whose verdicts are changing."""
        return self.actions[-1 - int(generator.expovariate(0.1)) % len(self.actions)]

    def append_forged_records(self, generator: random.Random) -> None:
        """Signs one false output with every key of one operator, which must count as one vote."""
        level = formats.SERIAL if generator.random() < 0.2 else formats.BASE
        outcome = struct.pack("<BIB32sQ", 0, 1, 0, generator.randbytes(32), 1280)
        body = bytes.fromhex(self.choose_action(generator)) + bytes([2, level]) + outcome
        message = formats.prefix_domain("record", 2, self.network_id + body)
        signatures = [key.sign_message(message) for key in self.forging_keys]
        request = struct.pack("<I", len(signatures))
        for key, signature in zip(self.forging_keys, signatures, strict=True):
            request += bytes([formats.RECORD_SUBMISSION]) + body + key.public_key + signature
        status, response = send_request(f"{self.leader.url}/v1/append", request)
        if status != 200:
            self.leader = generator.choice(self.replicas)
            return
        reader = formats.Reader(response, 4)
        for signature in signatures:
            # A rejection is expected once the operator has reached its record limit for the action.
            if reader.read_integer(1) == 0:
                return
            self.history.appends.append(Append(time.monotonic(), body, signature, reader.read_integer(8)))
            reader.read_integer(1)

    def query_action(self, node: Node, action: str, min_size: int | None = None) -> Query | None:
        start = time.monotonic()
        url = f"{node.url}/v1/actions/{action}" + ("" if min_size is None else f"?min_size={min_size}")
        status, body = send_request(url, headers={"Accept": "application/json"}, timeout=6)
        if status != 200:
            if status not in (0, 503):
                self.history.errors.append(f"{url} answered {status}: {body!r}")
            return None
        reply = json.loads(body)
        indexes = [entry["index"] for entry in reply["entries"]]
        query = Query(
            start, time.monotonic(), node.name, action, min_size, reply["checkpoint_size"], reply["verdict"], indexes
        )
        self.history.queries.append(query)
        return query

    def query_replica(self, node: Node, generator: random.Random) -> None:
        queries = self.history.queries
        min_size = queries[-1].checkpoint_size if queries and generator.random() < 0.3 else None
        self.query_action(node, self.choose_action(generator), min_size)

    def read_checkpoint(self, node: Node) -> int:
        """Returns the size, or 0 without an answer."""
        start = time.monotonic()
        status, body = send_request(f"{node.url}/checkpoint")
        if status != 200:
            return 0
        self.history.checkpoints.append(CheckpointRead(start, time.monotonic(), node.name, body.decode()))
        return formats.parse_checkpoint(body.decode())[0]

    def read_tiles(self, generator: random.Random) -> None:
        node = generator.choice(self.replicas)
        size = self.read_checkpoint(node)
        for level in ("entries", "0", "1"):
            count = size // TILE_WIDTH if level == "1" else size
            if count:
                index = generator.randrange((count - 1) // TILE_WIDTH + 1)
                width = min(TILE_WIDTH, count - index * TILE_WIDTH)
                path = f"/tile/{level}/{index:03}" + (f".p/{width}" if width < TILE_WIDTH else "")
                status, body = send_request(node.url + path)
                if status == 200 and level == "entries":
                    leaves = enumerate(formats.decode_entry_tile(body), index * TILE_WIDTH)
                    self.history.leaves.update((node.name, leaf_index, leaf) for leaf_index, leaf in leaves)
                elif status == 200:
                    self.history.tiles.append(TileRead(node.name, int(level), index, width, body))
                elif status not in (0, 503):
                    self.history.errors.append(f"{node.name} answered {status} for {path} after checkpoint {size}")

    def read_blob(self, generator: random.Random) -> None:
        node, blob = generator.choice(self.network.get_nodes("mirror")), generator.choice(self.outputs)
        status, body = send_request(f"{node.url}/blobs/{blob[:2]}/{blob}")
        if status == 200:
            self.history.blobs.append(BlobRead(node.name, blob, formats.rewrite_checksums(body) == body))
