"""What clients sent and received. Times are seconds of the monotonic clock."""

import dataclasses
import json
from dataclasses import dataclass, field
from pathlib import Path

from collection import Package


@dataclass(frozen=True)
class Append:
    """A record that the log acknowledged."""

    end: float
    body: bytes
    signature: bytes
    index: int


@dataclass(frozen=True)
class Publication:
    """A release that the log acknowledged."""

    end: float
    channel: str
    sequence: int
    index: int
    packages: list[Package]


@dataclass(frozen=True)
class Query:
    start: float
    end: float
    node: str
    action: str
    min_size: int | None
    checkpoint_size: int
    verdict: str
    indexes: list[int]


@dataclass(frozen=True)
class CheckpointRead:
    start: float
    end: float
    node: str
    note: str


@dataclass(frozen=True)
class TileRead:
    node: str
    level: int
    index: int
    width: int
    body: bytes


@dataclass(frozen=True)
class BlobRead:
    node: str
    blob: str
    is_intact: bool


@dataclass(frozen=True)
class Install:
    start: float
    end: float
    client: str
    package: str
    channel: str
    requested_release: int | None
    source: str
    uses_mirrors: bool
    # Whether the command had `--build-locally`.
    has_consent: bool
    # Negative if the test killed the client.
    exit_status: int
    message: str
    release: int | None
    checkpoint_size: int
    # The action and the store entry of each member of the reported closure.
    closure: list[tuple[str, str]]
    # Outputs that the current generation names and the store lacks.
    missing_outputs: list[str]
    is_profile_changed: bool
    has_new_local_output: bool
    must_succeed: bool


@dataclass(frozen=True)
class Answer:
    """What a command, an endpoint or a page said about a package."""

    start: float
    end: float
    origin: str
    channel: str
    # For `search`, the text.
    package: str
    requested_release: int | None
    release: int | None
    status: str
    # For an endpoint or a page, the HTTP status.
    exit_status: int
    detail: str


@dataclass
class History:
    appends: list[Append] = field(default_factory=list)
    publications: list[Publication] = field(default_factory=list)
    # Every collection sent, acknowledged or not.
    collections: list[list[Package]] = field(default_factory=list)
    queries: list[Query] = field(default_factory=list)
    checkpoints: list[CheckpointRead] = field(default_factory=list)
    tiles: list[TileRead] = field(default_factory=list)
    blobs: list[BlobRead] = field(default_factory=list)
    installs: list[Install] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    faults: list[tuple[float, str]] = field(default_factory=list)
    # The node, index and bytes of each leaf read.
    leaves: set[tuple[str, int, bytes]] = field(default_factory=set)
    # The name and NAR of each distinct tree seen in a client's store.
    trees: set[tuple[str, bytes]] = field(default_factory=set)
    # When the latest fault ended.
    healed_at: float = 0
    # Seconds from healing until each node answered with the newest acknowledged entry.
    catch_up_seconds: dict[str, float] = field(default_factory=dict)
    unsettled_actions: list[str] = field(default_factory=list)
    # Unexpected exits, statuses and exceptions.
    errors: list[str] = field(default_factory=list)

    def count_events(self) -> dict[str, int]:
        return {
            item.name: len(getattr(self, item.name)) for item in dataclasses.fields(self) if item.name != "healed_at"
        }

    def write_json(self, path: Path) -> None:
        with path.open("w") as file:
            json.dump(vars(self), file, default=convert_to_json)


def convert_to_json(value: object) -> object:
    if isinstance(value, bytes):
        return value.hex()
    return list(value) if isinstance(value, set) else vars(value)
