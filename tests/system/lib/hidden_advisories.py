"""Edits the head of a mirror's evidence as a dishonest source would."""

import struct
import zlib

from package_devnet import require

CHECKSUM_ENTRY_BYTES = 16


def find_leaf_location(leaves, text):
    offset = 0
    while offset < len(leaves):
        (length,) = struct.unpack_from("<H", leaves, offset + 8)
        offset += 10
        if text.encode() in leaves[offset : offset + length]:
            return struct.pack("<Q", offset << 16 | length)
        offset += length
    return None


def compute_checksum(body, count_offset):
    (count,) = struct.unpack_from("<I", body, count_offset)
    return zlib.crc32(body[:count_offset] + struct.pack("<I", (count - 1) % 2**32) + body[count_offset + 4 :]) << 16


def update_checksum(head, edited_head):
    """Returns `edited_head` with a valid checksum. Its last index must have the length that it has in the valid `head`."""
    body = head[:-CHECKSUM_ENTRY_BYTES]
    (old_checksum,) = struct.unpack("<Q", head[-8:])
    count_offsets = range(len(body) - 4, 0, -16)
    count_offset = require(next((each for each in count_offsets if compute_checksum(body, each) == old_checksum), None), "the head has another format")
    checksum = compute_checksum(edited_head[:-CHECKSUM_ENTRY_BYTES], count_offset + len(edited_head) - len(head))
    return edited_head[:-8] + struct.pack("<Q", checksum)


def hide_advisories(head, leaves, messages):
    """Returns `head` with other index keys for the advisories with `messages`, and with a valid checksum."""
    body = bytearray(head)
    for message in messages:
        index = body.find(require(find_leaf_location(leaves, message), f"the mirror lacks the advisory {message}"))
        require(index >= 8, f"the head lacks the advisory {message}")
        body[index - 8] ^= 1
    return update_checksum(head, bytes(body))
