"""The packages that the test publishes, and the ids that docs/formats.md derives from them."""

import json
import struct
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache

from formats import ENCODED_DOMAINS, encode_nar_strings, prefix_domain
from primitives import compute_blake3

PLATFORM = "x86_64-linux"
PACKAGE_COUNT = 24
REPRODUCIBLE_PACKAGES = [f"package-{index}" for index in range(PACKAGE_COUNT)]
# The packages with a nondeterministic output in their build graph.
DISPUTED_PACKAGES = [
    "scheduling", "processor", "documentation", "two-valued", "above-disputes",
    "unique", "above-unique", "beside-unique", "built-by-unique",
]  # fmt: skip
ALL_PACKAGES = REPRODUCIBLE_PACKAGES + DISPUTED_PACKAGES
KINDS = ("none", "two_valued", "unique")
CAUSES = ("irreducible", "scheduling", "processor", "documentation")
SOURCE_PATH = "sources/file"
DOC_PATH = "share/doc"
CPU_MS = 5
DEFAULT_DEMAND = 1


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text)) + text.encode()


def encode_list(items: list[bytes]) -> bytes:
    return struct.pack("<I", len(items)) + b"".join(items)


@cache
def hash_value(domain: str, value: bytes, version: int = 2) -> bytes:
    return compute_blake3(prefix_domain(domain, version, value))


@dataclass(frozen=True)
class Package:
    name: str
    version: str = "1"
    runtime_dependencies: tuple[str, ...] = ()
    output_bytes: int = 900
    build_dependencies: tuple[str, ...] = ()
    nondeterminism_kind: str = "none"
    nondeterminism_cause: str = "irreducible"
    embeds_dependencies: bool = True
    # The content of the imported file, or empty for a synthetic job.
    source: bytes = b""
    description: str = ""

    def list_dependencies(self) -> list[str]:
        return sorted(self.runtime_dependencies + self.build_dependencies)

    def list_output_names(self) -> list[str]:
        return ["doc", "out"] if self.nondeterminism_cause == "documentation" else ["out"]

    def get_nondeterminism_ppm(self) -> int:
        return KINDS.index(self.nondeterminism_kind) * 500_000

    def format_recipe(self) -> str:
        job = f"[package.synthetic]\ncpu_ms = {CPU_MS}\noutput_bytes = {self.output_bytes}\n"
        if ppm := self.get_nondeterminism_ppm():
            job += f'nondeterminism_probability = {ppm / 1e6}\nnondeterminism_kind = "{self.nondeterminism_kind}"\n'
            job += f'nondeterminism_cause = "{self.nondeterminism_cause}"\n'
        if not self.embeds_dependencies:
            job += "embedded_dependencies = []\n"
        if "doc" in self.list_output_names():
            job = f'outputs = {{ doc = ["{DOC_PATH}"] }}\n{job}'
        if self.source:
            job = f'import = {{ path = "{SOURCE_PATH}" }}\n'
        return (
            f'[[package]]\nname = "{self.name}"\nversion = "{self.version}"\nplatform = "{PLATFORM}"\n'
            f'description = "{self.description}"\nbuild_dependencies = {json.dumps(self.build_dependencies)}\n'
            f"runtime_dependencies = {json.dumps(self.runtime_dependencies)}\n{job}"
        )

    @cache  # noqa: B019 (a run has few packages)
    def compute_recipe_id(self, format_version: int) -> bytes:
        kind, cause = KINDS.index(self.nondeterminism_kind), CAUSES.index(self.nondeterminism_cause)
        job = struct.pack("<BQQIBB", 2, CPU_MS, self.output_bytes, self.get_nondeterminism_ppm(), kind, cause)
        job += b"\0" if self.embeds_dependencies else b"\1" + encode_list([])
        if self.source:
            archive = encode_nar_strings(b"nix-archive-1", b"(", b"type", b"regular", b"contents", self.source, b")")
            job = b"\1" + compute_blake3(archive) + struct.pack("<Q", len(archive))
        header = bytes([format_version, 0, 0, 0x80]) + ENCODED_DOMAINS[format_version]
        header += b"".join(map(encode_string, (self.name, self.version, PLATFORM))) + bytes(4)
        dependencies = [
            encode_string(name) + bytes([0, name in self.runtime_dependencies]) for name in self.list_dependencies()
        ]
        outputs = [b"\3doc" + encode_list([encode_string(DOC_PATH)])] if "doc" in self.list_output_names() else []
        return hash_value("recipe", header + encode_list(dependencies) + encode_list(outputs) + b"\0" + job, format_version)

    def compute_package_id(self, format_version: int) -> bytes:
        metadata = b"".join(map(encode_string, (self.description, "", ""))) + struct.pack(
            "<QQQI", DEFAULT_DEMAND, 0, 0, 0
        )
        return hash_value("package", self.compute_recipe_id(format_version) + metadata)

    def compute_path_bit(self, depth: int) -> int:
        path = hash_value("trie-path", encode_string(self.name) + encode_string(PLATFORM))
        return path[depth // 8] >> (7 - depth % 8) & 1


def create_packages(versions: list[str], source: bytes, description: str) -> list[Package]:
    """Returns a tree of packages, dependencies first."""
    # `large` spans two frames of the stored format.
    packages = [Package("imported", source=source, description=description), Package("large", output_bytes=530_000)]
    for index, name in enumerate(REPRODUCIBLE_PACKAGES):
        dependencies = {PACKAGE_COUNT - 1: ["imported"], PACKAGE_COUNT - 2: ["large"]}.get(index, [])
        dependencies += [f"package-{(index - 1) // 3}"] if index else []
        packages.append(Package(name, versions[index], tuple(dependencies), 1000 + 100 * index))
    packages += [
        Package(cause, "1", (f"package-{index}",), nondeterminism_kind="unique", nondeterminism_cause=cause)
        for index, cause in enumerate(CAUSES[1:], 1)
    ]
    return [
        *packages,
        Package("two-valued", "1", ("package-2",), nondeterminism_kind="two_valued"),
        Package("above-disputes", "1", (*CAUSES[1:], "two-valued")),
        Package("unique", "1", ("package-3",), nondeterminism_kind="unique"),
        Package("above-unique", "1", ("unique",)),
        Package("beside-unique", "1", ("unique",), embeds_dependencies=False),
        Package("built-by-unique", build_dependencies=("unique",), embeds_dependencies=False),
    ]


def compute_trie_link(packages: list[Package], format_version: int, depth: int = 0) -> bytes:
    if len(packages) < 2:
        return b"\1" + packages[0].compute_package_id(format_version) if packages else b"\0"
    halves = ([package for package in packages if package.compute_path_bit(depth) == bit] for bit in (0, 1))
    links = b"".join(compute_trie_link(half, format_version, depth + 1) for half in halves)
    return b"\2" + hash_value("trie-node", links, version=1)


def resolve_actions(
    packages: list[Package], format_version: int, get_content: Callable[[str], bytes | None]
) -> dict[str, str]:
    """Returns the action of each package whose inputs are known. `get_content` gives an action's encoded `out`."""
    actions: dict[str, str] = {}
    closure_ids: dict[str, bytes] = {}
    for package in packages:
        if all(name in closure_ids for name in package.list_dependencies()):
            inputs = encode_list([closure_ids[name] for name in package.list_dependencies()])
            spec = package.compute_recipe_id(format_version) + inputs
            actions[package.name] = hash_value("action", spec, format_version).hex()
            if content := get_content(actions[package.name]):
                runtime_ids = encode_list([closure_ids[name] for name in sorted(package.runtime_dependencies)])
                node = b"\2" + encode_string(package.name) + b"\0" + content + runtime_ids
                closure_ids[package.name] = hash_value("closure", node)
    return actions


def list_closure(packages: list[Package], roots: list[str]) -> set[str]:
    names = set(roots)
    for package in reversed(packages):
        if package.name in names:
            names.update(package.runtime_dependencies)
    return names
