"""Changes the roster under load, and replays it by "Roster" in docs/formats.md."""

import json
import random
import struct
from collections.abc import Iterator

import formats
from final_log import FinalLog
from formats import Reader
from history import History
from network import Network
from primitives import SigningKey, compute_blake3, verify_signature

# Long names, so that a few changes give a snapshot. No builder has the platform, so no draw changes.
VOLUNTEER_COUNT = 20
VOLUNTEER_PLATFORM = "riscv64-linux"
MIN_BYTES_BETWEEN_SNAPSHOTS = 16 << 10
ENTRY_OVERHEAD_BYTES = 128


class Curator:
    def __init__(self, network: Network) -> None:
        self.network = network
        self.volunteer_keys = [SigningKey(bytes([index]) * 32).public_key for index in range(VOLUNTEER_COUNT)]
        self.founders = json.loads(self.run_command("roster", "export")[1]).partition("\n\n")[2]  # Without `sequence`, which would become stale.

    def run_command(self, *arguments: object) -> tuple[int, str]:
        return self.network.run_command(*arguments, "--trust-file", self.network.trust_file, home="curator")

    def reweight_volunteers(self, generator: random.Random) -> None:
        """A fault may fail any step. The final log shows which proposals it holds."""
        roster, proposal = self.network.directory / "roster.toml", self.network.directory / "roster-proposal.json"
        entries = [
            f'\n[[operator]]\nname = "volunteer-{index:0110}"\nroot_key = "{key.hex()}"\n'
            f"capacity = {{ {VOLUNTEER_PLATFORM} = {generator.randrange(1, 1000)} }}\n"
            for index, key in enumerate(self.volunteer_keys)
        ]
        roster.write_text(self.founders + "".join(entries))
        if self.run_command("roster", "propose", roster, "--output", proposal)[0] == 0:
            self.network.require_success("proposal", "sign", proposal, "--key", self.network.key_directory / "curator.key")
            self.run_command("proposal", "submit", proposal)


def hash_in_domain(domain: str, value: bytes) -> bytes:
    return compute_blake3(formats.prefix_domain(domain, 1, value))


def read_operator(reader: Reader) -> bytes:
    start = reader.offset
    reader.read_string()
    reader.read_bytes(32)
    for _ in range(reader.read_integer(4)):
        reader.read_string()
        reader.read_bytes(4)
    return reader.data[start : reader.offset]


def read_replacements(reader: Reader) -> dict[int, bytes]:
    return {reader.read_integer(4): read_operator(reader) for _ in range(reader.read_integer(4))}


class Roster:
    """No run replaces a root key, or admits a listed operator again."""

    def __init__(self) -> None:
        self.hashes = [bytes(32)]
        # The sequence of the last change, whether that was the admission, and the encoding.
        self.operators: dict[int, tuple[int, bool, bytes]] = {}
        self.weight_cap, self.weight_cap_revision = b"\0", 0
        self.unsnapshotted_bytes = 0
        self.snapshot_sequences, self.certified_sequence = [0], 0

    def write_operators(self, operators: dict[int, bytes], body: bytes) -> None:
        self.operators |= {index: (len(self.hashes), index not in self.operators, operator) for index, operator in operators.items()}
        self.unsnapshotted_bytes += len(body) + ENTRY_OVERHEAD_BYTES

    def apply_update(self, reader: Reader) -> None:
        if reader.read_bytes(32) != self.hashes[-1]:
            raise ValueError("it does not follow the previous roster")
        operators = read_replacements(reader)
        body = reader.data[2 : reader.offset]
        self.write_operators(operators, body)
        self.hashes.append(hash_in_domain("roster", body))

    def apply_change(self, reader: Reader) -> bytes:
        """Returns the snapshot that must follow, which is empty for most changes."""
        sequence, base_sequence = len(self.hashes), reader.read_integer(4)
        if self.hashes[base_sequence : base_sequence + 1] != [reader.read_bytes(32)]:
            raise ValueError("its base is not in the log")
        weight_cap = reader.read_bytes(1)
        weight_cap += reader.read_bytes(4 if weight_cap == b"\1" else 0)
        admissions = [read_operator(reader) for _ in range(reader.read_integer(4))]
        replacements = read_replacements(reader)
        if any(self.operators[index][0] > base_sequence for index in replacements):
            raise ValueError("it undoes a change after its base")
        body = reader.data[2 : reader.offset]
        self.write_operators(replacements | dict(enumerate(admissions, len(self.operators))), body)
        if weight_cap != self.weight_cap:
            self.weight_cap, self.weight_cap_revision = weight_cap, sequence
        certified = [snapshot for snapshot in self.snapshot_sequences if snapshot <= base_sequence]
        self.certified_sequence = max(self.certified_sequence, *certified)
        if reader.data[-8:] != struct.pack("<II", sequence, self.certified_sequence):
            raise ValueError(f"expected sequence {sequence} and snapshot {self.certified_sequence}")
        operator_bytes = sum(len(operator) for _, _, operator in self.operators.values())
        if self.unsnapshotted_bytes < max(MIN_BYTES_BETWEEN_SNAPSHOTS, 2 * operator_bytes):
            self.hashes.append(hash_in_domain("roster-change", self.hashes[-1] + body))
            return b""
        snapshot = b"\1" + struct.pack("<I", sequence) + weight_cap
        snapshot += struct.pack("<II", self.weight_cap_revision, len(self.operators))
        snapshot += b"".join(struct.pack("<I", 2 * last + is_admission) + operator for last, is_admission, operator in self.operators.values())
        snapshot += bytes(4)
        self.hashes.append(hash_in_domain("roster-snapshot", struct.pack("<I", len(snapshot)) + snapshot))
        self.snapshot_sequences.append(sequence)
        self.unsnapshotted_bytes = 0
        return snapshot


def check_rosters(_: History, log: FinalLog) -> Iterator[str]:
    roster, expected_snapshot = Roster(), b""
    for index, leaf in enumerate(log.leaves):
        reader = Reader(leaf, 2)
        try:
            if leaf[1] == formats.ROSTER_SNAPSHOT or expected_snapshot:
                header = bytes([1, formats.ROSTER_SNAPSHOT]) + struct.pack("<I?I", len(roster.hashes) - 1, True, len(expected_snapshot))
                if leaf != header + expected_snapshot:
                    raise ValueError("it is not the snapshot that follows from the changes")
                expected_snapshot = b""
            elif leaf[1] == formats.ROSTER_UPDATE:
                roster.apply_update(reader)
            elif leaf[1] == formats.ROSTER_CHANGE:
                expected_snapshot = roster.apply_change(reader)
                message = formats.prefix_domain("roster-change", 1, log.network_id + leaf[2 : reader.offset])
                signatures = [(reader.read_bytes(32), reader.read_bytes(64)) for _ in range(reader.read_integer(4))]
                if not signatures or not all(verify_signature(key, message, signature) for key, signature in signatures):
                    raise ValueError("its signatures are invalid")
        except ValueError as error:
            yield f"roster leaf {index}: {error}"
            return
    if not roster.certified_sequence:
        yield "the run certified no snapshot of the roster"
