"""Reads releases from the log alone, as docs/formats.md specifies. `hearth publish` generates the check of a replacement."""

import re
from dataclasses import dataclass
from functools import cache
from graphlib import TopologicalSorter

import formats
from collection import Package, hash_value
from final_log import FinalLog
from formats import Reader

OBJECTS = 6
COMMAND, IMPORT = 0, 1
RUNTIME, ROOT = 1, 2
EMPTY_LINK, NODE_LINK = 0, 2
# The size of each variant of a sandbox profile that a publisher writes.
PROFILE_BYTES = {0: 4, 2: 24}
FORMAT_VERSION = 3


@dataclass(frozen=True)
class LoggedPackage(Package):
    """Of the inherited fields, only the name and the dependencies are set. Every dependency is on `out`."""

    recipe_id: bytes = b""
    package_id: bytes = b""
    # The name and the encoded content of each old output that a check compares.
    compared_outputs: frozenset[tuple[str, bytes]] = frozenset()
    libraries: tuple[str, ...] = ()

    @cache  # noqa: B019 (as in `Package`)
    def compute_recipe_id(self, format_version: int) -> bytes:
        return self.recipe_id


def read_text(reader: Reader) -> str:
    return reader.read_string().decode()


def read_texts(reader: Reader) -> list[str]:
    return [read_text(reader) for _ in range(reader.read_integer(4))]


def read_job(reader: Reader) -> tuple[dict[str, str], dict[str, bytes]]:
    """Returns the environment, and each source as an encoded content."""
    variant = reader.read_integer(1)
    if variant == COMMAND:
        read_text(reader)
        environment = {read_text(reader): read_text(reader) for _ in range(reader.read_integer(4))}
        sources = {
            read_text(reader): bytes([formats.BLOB]) + reader.read_bytes(40) for _ in range(reader.read_integer(4))
        }
        read_text(reader)
        read_texts(reader)
        reader.read_bytes(PROFILE_BYTES[reader.read_integer(1)])
        return environment, sources
    reader.read_bytes(40 if variant == IMPORT else 22)
    if variant != IMPORT and reader.read_integer(1):
        read_texts(reader)
    return {}, {}


def read_package(reader: Reader) -> LoggedPackage:
    start = reader.offset
    reader.read_bytes(8)
    name, _version, _platform = (read_text(reader) for _ in range(3))
    reader.read_bytes(4)
    kinds = {}
    for _ in range(reader.read_integer(4)):
        dependency = read_text(reader)
        reader.read_output_name()
        kinds[dependency] = reader.read_integer(1)
        reader.read_bytes(kinds[dependency] == ROOT)
    for _ in range(reader.read_integer(4)):
        reader.read_output_name()
        read_texts(reader)
    reader.read_bytes(1)
    environment, sources = read_job(reader)
    recipe_id = hash_value("recipe", reader.data[start : reader.offset], FORMAT_VERSION)
    start = reader.offset
    _description, _license, _homepage = (read_text(reader) for _ in range(3))
    reader.read_bytes(28)
    old_outputs = [line.split() for line in environment.get("HEARTH_OLD_OUTPUTS", "").splitlines()]
    return LoggedPackage(
        name,
        runtime_dependencies=tuple(dependency for dependency in kinds if kinds[dependency] == RUNTIME),
        build_dependencies=tuple(dependency for dependency in kinds if kinds[dependency] != RUNTIME),
        recipe_id=recipe_id,
        package_id=hash_value("package", recipe_id + reader.data[start : reader.offset]),
        compared_outputs=frozenset((package, sources[source]) for source, package, _ in old_outputs),
        libraries=tuple(environment.get("HEARTH_LIBRARIES", "").split()),
    )


def read_link(reader: Reader) -> bytes:
    variant = reader.read_bytes(1)
    return variant + reader.read_bytes(0 if variant[0] == EMPTY_LINK else 32)


class RecipeLog(FinalLog):
    def __init__(self, leaves: list[bytes], replica_keys: list[bytes]) -> None:
        super().__init__(leaves, replica_keys, [])
        self.packages: dict[bytes, LoggedPackage] = {}
        self.nodes: dict[bytes, list[bytes]] = {}
        for leaf in (leaf for leaf in leaves if leaf[1] == OBJECTS):
            reader = Reader(leaf, 2)
            read_text(reader)
            for _ in range(reader.read_integer(4)):
                if reader.read_integer(1) == 0:
                    package = read_package(reader)
                    self.packages[package.package_id] = package
                else:
                    links = [read_link(reader), read_link(reader)]
                    self.nodes[hash_value("trie-node", b"".join(links), version=1)] = links

    def list_trie_packages(self, link: bytes) -> list[LoggedPackage]:
        if link[0] == NODE_LINK:
            return [package for child in self.nodes[link[1:]] for package in self.list_trie_packages(child)]
        return [] if link[0] == EMPTY_LINK else [self.packages[link[1:]]]

    def get_packages(self, channel: str, sequence: int) -> list[Package]:
        """Dependencies come first."""
        packages = {package.name: package for package in self.list_trie_packages(self.releases[channel, sequence].root)}
        graph = {name: package.list_dependencies() for name, package in packages.items()}
        return [packages[name] for name in TopologicalSorter(graph).static_order()]

    def parse_trailer(self, channel: str, sequence: int) -> tuple[tuple[str, int], list[int]]:
        """Returns the release with the check, and the sequences of the bases."""
        reader = Reader(self.leaves[self.releases[channel, sequence].index], 10)
        read_text(reader)
        reader.read_bytes(16)
        read_link(reader)
        reader.read_bytes(1)
        reader.read_bytes(4 * reader.read_integer(1))
        line = read_text(reader).rpartition("\n")[2]
        if match := re.fullmatch(r"Hearth-Replacement: check=(.+)/(\d+)", line):
            return (match[1], int(match[2])), [sequence]
        match = re.fullmatch(r"Hearth-Replacement: bases=([\d,]+)", line)
        return (channel, sequence), [int(text) for text in match[1].split(",")] if match else []
