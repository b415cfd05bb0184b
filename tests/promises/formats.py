"""Decoders for the formats of docs/formats.md and docs/blobs.md."""

import base64
import hashlib
import os
import struct
import zlib
from dataclasses import dataclass
from pathlib import Path

from primitives import compute_blake3, verify_signature

DELEGATION, RELEASE, SEED, RECORD, SCHEDULE, BINDING, RULES = 3, 7, 9, 10, 13, 14, 16
ROSTER_UPDATE, ROSTER_CHANGE, ROSTER_SNAPSHOT = 2, 19, 20
RECORD_SUBMISSION = 8
BASE, SERIAL = 0, 1
# The first byte of an encoded content, and the number of bytes that follow it.
BLOB, EMPTY, LOCAL = 0, 1, 2
CONTENT_BYTES = {BLOB: 40, EMPTY: 0, LOCAL: 32}
FRAME_BYTES = 512 << 10
# What follows the prefix of a recipe or a release, by format version. A devnet has only trust domain 0.
ENCODED_DOMAINS = {2: b"", 3: bytes(4)}


class Reader:
    def __init__(self, data: bytes, offset: int = 0) -> None:
        self.data = data
        self.offset = offset

    def read_bytes(self, length: int) -> bytes:
        self.offset += length
        if self.offset > len(self.data):
            raise ValueError(f"offset {self.offset} is past the end of {len(self.data)} bytes")
        return self.data[self.offset - length : self.offset]

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length), "little")

    def read_string(self) -> bytes:
        return self.read_bytes(self.read_integer(4))

    def read_output_name(self) -> str:
        return self.read_bytes(self.read_integer(1)).decode() or "out"

    def read_content(self) -> bytes:
        variant = self.read_bytes(1)
        return variant + self.read_bytes(CONTENT_BYTES[variant[0]])

    def read_outputs(self) -> dict[str, bytes]:
        """Returns each `BlobRef` as an encoded content."""
        return {self.read_output_name(): bytes([BLOB]) + self.read_bytes(40) for _ in range(self.read_integer(4))}


def prefix_domain(domain: str, version: int, value: bytes) -> bytes:
    return b"hearth/" + domain.encode() + bytes([0, version]) + value


def compute_network_id(genesis_leaf: bytes) -> bytes:
    return compute_blake3(prefix_domain("charter", 1, genesis_leaf[2:]))


def hash_seed_shares(seed_input: bytes, seed_leaf: bytes) -> bytes:
    """Derives each VRF output from the first element of its proof. `audit --log` verifies the proofs."""
    reader = Reader(seed_leaf, 10)
    shares = [reader.read_bytes(88) for _ in range(reader.read_integer(4))]
    outputs = [hashlib.sha512(b"\xffc2sp.org/vrf-r255\x03" + share[8:40] + b"\0").digest() for share in shares]
    return compute_blake3(prefix_domain("seed", 1, seed_input + seed_leaf[10:14] + b"".join(outputs)))


def decode_entry_page(body: bytes) -> list[bytes]:
    reader = Reader(body, 8)
    return [reader.read_string() for _ in range(reader.read_integer(4))]


def decode_entry_tile(body: bytes) -> list[bytes]:
    reader, leaves = Reader(body), []
    while reader.offset < len(body):
        leaves.append(reader.read_bytes(int.from_bytes(reader.read_bytes(2), "big")))
    return leaves


def decode_schedule_items(leaf: bytes) -> list[tuple[str, str]]:
    """Returns the derivation id and the action id of each request for a draw."""
    reader = Reader(leaf, 10)
    for _ in range(reader.read_integer(4)):
        reader.read_bytes(32)
        reader.read_outputs()
    return [(reader.read_bytes(32).hex(), reader.read_bytes(32).hex()) for _ in range(reader.read_integer(4))]


@dataclass(frozen=True)
class Release:
    index: int
    format_version: int
    channel: str
    sequence: int
    root: bytes

    @classmethod
    def decode_leaf(cls, index: int, leaf: bytes) -> "Release":
        format_version = leaf[2]
        reader = Reader(leaf, 6 + len(ENCODED_DOMAINS[format_version]))
        channel, sequence, _ = reader.read_string().decode(), reader.read_integer(8), reader.read_integer(8)
        return cls(index, format_version, channel, sequence, reader.read_bytes(33))


@dataclass(frozen=True)
class LoggedRecord:
    index: int
    body: bytes
    level: int
    # `None` for a failure.
    outputs: dict[str, bytes] | None
    key_index: int
    signature: bytes
    is_vouching: bool
    schedule_index: int

    @classmethod
    def decode_leaf(cls, index: int, leaf: bytes) -> "LoggedRecord":
        reader, outputs = Reader(leaf, 35), None
        level = reader.read_integer(1)
        if reader.read_integer(1) == 0:
            outputs = reader.read_outputs()
        else:
            reader.read_bytes(40)
        body, key_index, signature = leaf[2 : reader.offset], reader.read_integer(4), reader.read_bytes(64)
        reader.read_integer(4)
        is_vouching, schedule_index = reader.read_integer(1) == 0, Reader(leaf[-8:]).read_integer(8)
        return cls(index, body, level, outputs, key_index, signature, is_vouching, schedule_index)


@dataclass(frozen=True)
class Binding:
    index: int
    level: int
    # The encoded content of each output.
    outputs: dict[str, bytes]

    @classmethod
    def decode_leaf(cls, index: int, leaf: bytes) -> "Binding":
        reader = Reader(leaf, 70)
        level, output_count = reader.read_integer(1), reader.read_integer(4)
        return cls(index, level, {reader.read_output_name(): reader.read_content() for _ in range(output_count)})

    def list_blobs(self) -> list[str]:
        return [content[1:33].hex() for content in self.outputs.values() if content[0] == BLOB]


def parse_checkpoint(note: str) -> tuple[int, bytes]:
    """Returns the size and the root."""
    lines = note.split("\n")
    return int(lines[1]), base64.b64decode(lines[2])


def count_checkpoint_signers(note: str, keys: list[bytes]) -> int:
    body, _, lines = note.partition("\n\n")
    signatures = [base64.b64decode(line.split(" ")[2])[4:] for line in lines.splitlines()]
    remaining_keys = list(keys)
    for signature in (signature for signature in signatures if len(signature) == 64):
        for key in remaining_keys:
            if verify_signature(key, body.encode() + b"\n", signature):
                remaining_keys.remove(key)
                break
    return len(keys) - len(remaining_keys)


def encode_nar_strings(*strings: bytes) -> bytes:
    return b"".join(struct.pack("<Q", len(string)) + string + bytes(-len(string) % 8) for string in strings)


def encode_nar_node(path: Path) -> bytes:
    if path.is_symlink():
        return encode_nar_strings(b"(", b"type", b"symlink", b"target", os.readlink(bytes(path)), b")")
    if path.is_file():
        mode = (b"executable", b"") if path.stat().st_mode & 0o100 else ()
        return encode_nar_strings(b"(", b"type", b"regular", *mode, b"contents", path.read_bytes(), b")")
    node = encode_nar_strings(b"(", b"type", b"directory")
    for name in sorted(os.listdir(bytes(path))):
        node += encode_nar_strings(b"entry", b"(", b"name", name, b"node")
        node += encode_nar_node(path / os.fsdecode(name)) + encode_nar_strings(b")")
    return node + encode_nar_strings(b")")


def encode_nar(path: Path) -> bytes:
    return encode_nar_strings(b"nix-archive-1") + encode_nar_node(path)


def list_frames(blob: bytes) -> list[tuple[int, int, int]]:
    """Returns the offset of each frame's checksum, and the frame's start and end."""
    frame_count = -(-Reader(blob, 16).read_integer(8) // FRAME_BYTES)
    frames, start = [], 24 + 40 * frame_count
    for index in range(frame_count):
        end = start + Reader(blob, 24 + 40 * index).read_integer(4)
        frames.append((28 + 40 * index, start, end))
        start = end
    return frames


def rewrite_checksums(blob: bytes) -> bytes:
    result = bytearray(blob)
    for offset, start, end in list_frames(blob):
        struct.pack_into("<I", result, offset, zlib.crc32(blob[start:end]))
    return bytes(result)
