"""BLAKE3, Ed25519 (RFC 8032) and RFC 6962, written from their specifications."""

import hashlib
import struct
from collections.abc import Sequence

IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
LANES = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15),
         (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))  # fmt: skip
CHUNK_START, CHUNK_END, PARENT, ROOT = 1, 2, 4, 8
CHUNK_BYTES = 1024
MASK = 0xFFFFFFFF


def compress_block(chaining_value: Sequence[int], block: bytes, counter: int, flags: int) -> list[int]:
    words = list(struct.unpack("<16I", block.ljust(64, b"\0")))
    state = [*chaining_value, *IV[:4], counter & MASK, counter >> 32, len(block), flags]
    for _ in range(7):
        for index, (i, j, k, m) in enumerate(LANES):
            a, b, c, d = state[i], state[j], state[k], state[m]
            for word, first, second in ((words[2 * index], 16, 12), (words[2 * index + 1], 8, 7)):
                a = (a + b + word) & MASK
                d ^= a
                d = (d >> first | d << 32 - first) & MASK
                c = (c + d) & MASK
                b ^= c
                b = (b >> second | b << 32 - second) & MASK
            state[i], state[j], state[k], state[m] = a, b, c, d
        words = [words[index] for index in PERMUTATION]
    return [state[index] ^ state[index + 8] for index in range(8)]


def get_left_length(length: int) -> int:
    """Returns the largest power of two below `length`."""
    return 1 << (length - 1).bit_length() - 1


def hash_subtree(data: bytes, counter: int, root_flag: int) -> bytes:
    if len(data) > CHUNK_BYTES:
        split = get_left_length(len(data))
        children = hash_subtree(data[:split], counter, 0)
        children += hash_subtree(data[split:], counter + split // CHUNK_BYTES, 0)
        return struct.pack("<8I", *compress_block(IV, children, 0, PARENT | root_flag))
    chaining_value: Sequence[int] = IV
    for start in range(0, max(len(data), 1), 64):
        flags = CHUNK_START if start == 0 else 0
        if start + 64 >= len(data):
            flags |= CHUNK_END | root_flag
        chaining_value = compress_block(chaining_value, data[start : start + 64], counter, flags)
    return struct.pack("<8I", *chaining_value)


def compute_blake3(data: bytes) -> bytes:
    return hash_subtree(data, 0, ROOT)


Point = tuple[int, int, int, int]
P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P


def add_points(p: Point, q: Point) -> Point:
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % P, (p[1] + p[0]) * (q[1] + q[0]) % P
    c, d = 2 * p[3] * q[3] * D % P, 2 * p[2] * q[2] % P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def decode_point(encoded: bytes) -> Point:
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if (x * x - square) % P:
        x = x * pow(2, (P - 1) // 4, P) % P
    if (x * x - square) % P:
        raise ValueError(f"{encoded.hex()} is not on the curve")
    x = x if x & 1 == sign else P - x
    return x, y, 1, x * y % P


def encode_point(point: Point) -> bytes:
    inverse = pow(point[2], -1, P)
    return (point[1] * inverse % P | (point[0] * inverse % P & 1) << 255).to_bytes(32, "little")


BASE = (4 * pow(5, -1, P) % P).to_bytes(32, "little")
DOUBLINGS: dict[bytes, list[Point]] = {}


def multiply_point(scalar: int, encoded: bytes) -> Point:
    """Multiplies by a table of the point's doublings, since a run uses few keys."""
    if encoded not in DOUBLINGS:
        doublings = [decode_point(encoded)]
        for _ in range(255):
            doublings.append(add_points(doublings[-1], doublings[-1]))
        DOUBLINGS[encoded] = doublings
    result = (0, 1, 1, 0)
    for bit, point in enumerate(DOUBLINGS[encoded]):
        if scalar >> bit & 1:
            result = add_points(result, point)
    return result


def hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % ORDER


class SigningKey:
    def __init__(self, seed: bytes) -> None:
        digest = hashlib.sha512(seed).digest()
        self.scalar = int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254
        self.prefix = digest[32:]
        self.public_key = encode_point(multiply_point(self.scalar, BASE))

    def sign_message(self, message: bytes) -> bytes:
        nonce = hash_to_scalar(self.prefix + message)
        commitment = encode_point(multiply_point(nonce, BASE))
        challenge = hash_to_scalar(commitment + self.public_key + message)
        return commitment + ((nonce + challenge * self.scalar) % ORDER).to_bytes(32, "little")


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    challenge = hash_to_scalar(signature[:32] + public_key + message)
    product = multiply_point(int.from_bytes(signature[32:], "little"), BASE)
    return encode_point(add_points(product, multiply_point(ORDER - challenge, public_key))) == signature[:32]


class MerkleTree:
    def __init__(self, leaves: Sequence[bytes]) -> None:
        self.hashes = {(index, 1): hashlib.sha256(b"\0" + leaf).digest() for index, leaf in enumerate(leaves)}

    def compute_root(self, start: int, length: int) -> bytes:
        if (start, length) not in self.hashes:
            split = get_left_length(length)
            children = self.compute_root(start, split) + self.compute_root(start + split, length - split)
            self.hashes[start, length] = hashlib.sha256(b"\1" + children).digest()
        return self.hashes[start, length]
