"""The log after healing, against which every recorded answer is judged."""

from collections import Counter, defaultdict
from functools import cache

import formats
from collection import Package, compute_trie_link, resolve_actions
from formats import Binding, LoggedRecord, Reader, Release
from primitives import MerkleTree, verify_signature

# The `default` policy on a roster of up to 20 operators.
MIN_OPERATOR_COUNT = 3


class FinalLog:
    """Operators come from delegations, not from the replicas' annotation. A `size` selects a prefix of the leaves."""

    def __init__(self, leaves: list[bytes], replica_keys: list[bytes], collections: list[list[Package]]) -> None:
        self.leaves, self.replica_keys = leaves, replica_keys
        self.tree = MerkleTree(leaves)
        self.network_id = formats.compute_network_id(leaves[0])
        self.collections = {
            compute_trie_link(packages, format_version): packages
            for packages in collections
            for format_version in formats.ENCODED_DOMAINS
        }
        self.releases: dict[tuple[str, int], Release] = {}
        self.delegations: dict[int, tuple[int, bytes]] = {}
        self.records: dict[str, list[LoggedRecord]] = defaultdict(list)
        self.scheduled_actions: set[str] = set()
        self.bindings: dict[str, list[Binding]] = defaultdict(list)
        self.verified_indexes: dict[int, bool] = {}
        for index, leaf in enumerate(leaves):
            if leaf[1] == formats.DELEGATION:
                key_index = Reader(leaf[-4:]).read_integer(4)
                self.delegations[key_index] = (Reader(leaf, 2).read_integer(4), leaf[6:38])
            elif leaf[1] == formats.RELEASE:
                release = Release.decode_leaf(index, leaf)
                self.releases[release.channel, release.sequence] = release
            elif leaf[1] == formats.SCHEDULE:
                self.scheduled_actions.update(action for _, action in formats.decode_schedule_items(leaf))
            elif leaf[1] == formats.RECORD:
                self.records[leaf[2:34].hex()].append(LoggedRecord.decode_leaf(index, leaf))
            elif leaf[1] == formats.BINDING:
                self.bindings[leaf[2:34].hex()].append(Binding.decode_leaf(index, leaf))

    def find_binding(self, action: str, size: int, name: str = "out") -> Binding | None:
        return next(
            (each for each in self.bindings.get(action, []) if each.index < size and name in each.outputs), None
        )

    def get_content(self, action: str, size: int) -> bytes | None:
        binding = self.find_binding(action, size)
        return binding.outputs["out"] if binding else None

    def is_latest(self, channel: str, sequence: int, size: int) -> bool:
        """Whether the release is its channel's latest, and has the only format version that gets draws."""
        release = self.releases.get((channel, sequence))
        has_latest_format = release is not None and release.format_version == max(formats.ENCODED_DOMAINS)
        return has_latest_format and sequence == self.find_latest_sequence(channel, size)

    def is_abandoned(self, channel: str, sequence: int, name: str, size: int) -> bool:
        """Whether no release that gets draws has the package with the same build graph."""

        def describe_derivation(release: tuple[str, int]) -> tuple[int, set[bytes]]:
            version, packages = self.releases[release].format_version, self.get_packages(*release)
            names = {name}
            for package in reversed(packages):
                if package.name in names:
                    names.update(package.list_dependencies())
            return version, {package.compute_recipe_id(version) for package in packages if package.name in names}

        derivation = describe_derivation((channel, sequence))
        return not any(self.is_latest(*each, size) and describe_derivation(each) == derivation for each in self.releases)

    def get_packages(self, channel: str, sequence: int) -> list[Package]:
        """Returns no package for a release that the test did not publish."""
        release = self.releases.get((channel, sequence))
        return self.collections.get(release.root, []) if release else []

    def find_latest_sequence(self, channel: str, size: int) -> int:
        return sum(release.channel == channel and release.index < size for release in self.releases.values())

    @cache  # noqa: B019 (a run has few logs)
    def resolve_release(self, channel: str, sequence: int, size: int) -> dict[str, str]:
        if not (packages := self.get_packages(channel, sequence)):
            return {}
        format_version = self.releases[channel, sequence].format_version
        return resolve_actions(packages, format_version, lambda action: self.get_content(action, size))

    def is_package_bound(self, channel: str, sequence: int, name: str, size: int) -> bool:
        return bool(self.find_binding(self.resolve_release(channel, sequence, size).get(name, ""), size))

    def list_bound_blobs(self, actions: set[str]) -> set[str]:
        return {blob for action in actions for each in self.bindings.get(action, []) for blob in each.list_blobs()}

    def list_partly_bound_actions(self) -> set[str]:
        """Returns the actions with a binding, and with an unbound output in one of their records."""
        return {
            action
            for action in self.bindings
            for record in self.records.get(action, [])
            if not all(self.find_binding(action, len(self.leaves), name) for name in record.outputs or {})
        }

    def verify_record(self, record: LoggedRecord) -> bool:
        if record.index not in self.verified_indexes:
            message = formats.prefix_domain("record", 2, self.network_id + record.body)
            key = self.delegations[record.key_index][1]
            self.verified_indexes[record.index] = verify_signature(key, message, record.signature)
        return self.verified_indexes[record.index]

    def list_runs(self, action: str, level: int, size: int) -> list[dict[str, bytes]]:
        """Returns the outputs of each operator's first success at `level`, if its signature is valid."""
        first_records: dict[int, LoggedRecord] = {}
        for record in self.records.get(action, []):
            if record.index < size and record.level == level and record.outputs is not None:
                first_records.setdefault(self.delegations[record.key_index][0], record)
        return [record.outputs or {} for record in first_records.values() if self.verify_record(record)]

    def has_dispute_proof(self, action: str, name: str, size: int) -> bool:
        counts = Counter(run.get(name) for run in self.list_runs(action, formats.BASE, size))
        return counts.total() - max(counts.values(), default=0) >= MIN_OPERATOR_COUNT

    def count_vouchers(self, action: str, binding: Binding) -> int:
        """Counts the runs before `binding` that gave every blob which it or an earlier binding names."""
        bound_outputs = [
            (name, content)
            for each in self.bindings[action]
            for name, content in each.outputs.items()
            if each.index <= binding.index and content[0] != formats.LOCAL
        ]
        return sum(
            all(run.get(name, bytes([formats.EMPTY])) == content for name, content in bound_outputs)
            for run in self.list_runs(action, binding.level, binding.index)
        )
