"""The packages that the test publishes, and the actions that docs/formats.md resolves them to."""

import itertools
import json
import struct
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache

from formats import encode_nar_strings, prefix_domain
from primitives import compute_blake3

PLATFORM = "x86_64-linux"
PACKAGE_COUNT = 24
REPRODUCIBLE_PACKAGES = [f"package-{index}" for index in range(PACKAGE_COUNT)]
DISPUTED_PACKAGES = ["unique", "above-unique"]
SOURCE_PATH = "sources/file"
CPU_MS = 5


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text)) + text.encode()


def encode_list(items: list[bytes]) -> bytes:
    return struct.pack("<I", len(items)) + b"".join(items)


@cache
def hash_value(domain: str, value: bytes) -> bytes:
    return compute_blake3(prefix_domain(domain, value))


@dataclass(frozen=True)
class Package:
    name: str
    version: str = "1"
    # Runtime dependencies, in name order.
    dependencies: tuple[str, ...] = ()
    output_bytes: int = 900
    is_reproducible: bool = True
    # The content of the imported file, or empty for a synthetic job.
    source: bytes = b""

    def format_recipe(self) -> str:
        job = f"[package.synthetic]\ncpu_ms = {CPU_MS}\noutput_bytes = {self.output_bytes}\n"
        if not self.is_reproducible:
            job += 'nondeterminism_probability = 1.0\nnondeterminism_kind = "unique"\n'
        if self.source:
            job = f'import = {{ path = "{SOURCE_PATH}" }}\n'
        return (
            f'[[package]]\nname = "{self.name}"\nversion = "{self.version}"\nplatform = "{PLATFORM}"\n'
            f"runtime_dependencies = {json.dumps(self.dependencies)}\n{job}"
        )

    @cache  # noqa: B019 (a run has few packages)
    def compute_recipe_id(self) -> bytes:
        nondeterminism = (0, 0) if self.is_reproducible else (1_000_000, 2)
        job = struct.pack("<BQQIB", 2, CPU_MS, self.output_bytes, *nondeterminism)
        if self.source:
            archive = encode_nar_strings(b"nix-archive-1", b"(", b"type", b"regular", b"contents", self.source, b")")
            job = b"\1" + compute_blake3(archive) + struct.pack("<Q", len(archive))
        strings = b"".join(map(encode_string, (self.name, self.version, "", PLATFORM)))
        dependencies = encode_list([encode_string(name) + b"\1" for name in self.dependencies])
        return hash_value("recipe", strings + struct.pack("<I", 0) + dependencies + job)


def create_packages(versions: list[str], source: bytes) -> list[Package]:
    """Returns a tree of packages, dependencies first."""
    # `large` spans two frames of the stored format.
    packages = [Package("imported", source=source), Package("large", output_bytes=530_000)]
    for index, name in enumerate(REPRODUCIBLE_PACKAGES):
        dependencies = {PACKAGE_COUNT - 1: ["imported"], PACKAGE_COUNT - 2: ["large"]}.get(index, [])
        dependencies += [f"package-{(index - 1) // 3}"] if index else []
        packages.append(Package(name, versions[index], tuple(dependencies), 1000 + 100 * index))
    packages.append(Package("unique", dependencies=("package-3",), is_reproducible=False))
    return [*packages, Package("above-unique", dependencies=("unique",))]


def walk_actions(
    packages: list[Package], list_outputs: Callable[[str], list[bytes]]
) -> Iterator[tuple[str, str, frozenset[bytes]]]:
    """Yields the package name, id and input `BlobRef`s of the action for each choice of its inputs."""
    closures: dict[str, list[tuple[bytes, frozenset[bytes]]]] = {package.name: [] for package in packages}
    for package in packages:
        for choice in itertools.product(*(closures[name] for name in package.dependencies)):
            closure_ids = encode_list([closure_id for closure_id, _ in choice])
            inputs = frozenset(blob for _, blobs in choice for blob in blobs)
            digest = hash_value("action-digest", package.compute_recipe_id() + closure_ids)
            action = hash_value("action", encode_string(PLATFORM) + digest).hex()
            yield package.name, action, inputs
            for output in list_outputs(action):
                closure_id = hash_value("closure", encode_string(package.name) + output + closure_ids)
                closures[package.name].append((closure_id, inputs | {output}))


def resolve_actions(packages: list[Package], outputs: dict[str, bytes]) -> dict[str, str]:
    """Returns the action of each package whose dependencies have a `BlobRef` in `outputs`."""
    actions = walk_actions(packages, lambda action: [outputs[action]] if action in outputs else [])
    return {name: action for name, action, _ in actions}


def list_closure(packages: list[Package], name: str) -> set[str]:
    names = {name}
    for package in reversed(packages):
        if package.name in names:
            names.update(package.dependencies)
    return names
