"""Prints the RFC 6962 root, in base64, of the first SIZE leaves that the replica at URL serves."""

import base64
import hashlib
import sys
import urllib.request

TILE_WIDTH = 256
HASH_BYTES = 32


def fetch_leaf_hashes(url: str, size: int) -> list[bytes]:
    hashes = b""
    for start in range(0, size, TILE_WIDTH):
        suffix = f".p/{size - start}" if size - start < TILE_WIDTH else ""
        with urllib.request.urlopen(f"{url}/tile/0/{start // TILE_WIDTH:03}{suffix}") as response:
            hashes += response.read()
    return [hashes[start : start + HASH_BYTES] for start in range(0, size * HASH_BYTES, HASH_BYTES)]


def compute_root(hashes: list[bytes]) -> bytes:
    if len(hashes) == 1:
        return hashes[0]
    split = 1 << ((len(hashes) - 1).bit_length() - 1)
    return hashlib.sha256(b"\1" + compute_root(hashes[:split]) + compute_root(hashes[split:])).digest()


if __name__ == "__main__":
    print(base64.b64encode(compute_root(fetch_leaf_hashes(sys.argv[1], int(sys.argv[2])))).decode())
