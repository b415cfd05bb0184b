"""One check for each promise of docs/threat-model.md. Each yields a message for each violation."""

import bisect
import itertools
import math
import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator

import formats
from collection import list_closure
from final_log import MIN_OPERATOR_COUNT, FinalLog
from history import History, Install
from primitives import compute_blake3
from workload import TILE_WIDTH

CATCH_UP_LIMIT_SECONDS = 30
COMPLETION_TIMEOUT_SECONDS = 120
REFUSED, UNAVAILABLE = 3, 4
# The stage that must bind an output. That of every other output is "agreement".
EXPECTED_STAGES = {
    ("scheduling", "out"): "escalation", ("processor", "out"): "escalation",
    ("documentation", "doc"): "local build", ("unique", "out"): "local build", ("above-unique", "out"): "local build",
}  # fmt: skip


def index_maximums(events: Iterable[tuple[float, int]]) -> Callable[[float], int]:
    """Returns a function that gives the largest value among the events before a time."""
    ordered = sorted(events)
    maximums = list(itertools.accumulate((value for _, value in ordered), max, initial=0))
    return lambda time: maximums[bisect.bisect_left(ordered, (time, 0))]


def check_closure(
    log: FinalLog, release: tuple[str, int], size: int, roots: list[str], closure: list[tuple[str, str]]
) -> Iterator[str]:
    """Demands the outputs that the first `size` leaves bind for the runtime closure of `roots`."""
    actions = log.resolve_release(*release, size)
    expected = {actions.get(name) for name in list_closure(log.get_packages(*release), roots)}
    if expected != {action for action, _ in closure} or len(expected) != len(closure):
        yield f"the closure is not that of the published recipes, {expected}"
    for action, entry in closure:
        binding = log.find_binding(action, size)
        if not binding:
            yield f"the checkpoint covers no binding of action {action}"
        elif binding.outputs["out"][0] == formats.LOCAL:
            if not entry.endswith(".local") or not log.has_dispute_proof(action, "out", size):
                yield f"the local output {entry} of action {action} was fetched, or has no dispute proof"
        elif entry != binding.outputs["out"][1:33].hex():
            yield f"output {entry} is not the bound output of action {action}"
        elif (count := log.count_vouchers(action, binding)) < MIN_OPERATOR_COUNT:
            yield f"{count} operators vouch for output {entry} of action {action}"


def check_installed_outputs(history: History, log: FinalLog) -> Iterator[str]:
    for name, archive in history.trees:
        if (actual := compute_blake3(archive).hex()) != name.removesuffix(".local"):
            yield f"store entry {name} hashes to {actual}"
    for install in history.installs:
        if install.release:
            release = (install.channel, install.release)
            for message in check_closure(log, release, install.checkpoint_size, [install.package], install.closure):
                yield f"{message}: {install}"
        if install.has_new_local_output and not install.has_consent:
            yield f"a local build ran without consent: {install}"
        if install.missing_outputs:
            yield f"the current generation lacks outputs: {install}"
        if install.exit_status > 0 and install.is_profile_changed:
            yield f"a failed install changed the profile: {install}"


def is_refusal(install: Install) -> bool:
    """A request for consent to a local build withdraws no acceptance."""
    return install.exit_status == REFUSED and (install.has_consent or "needs your consent" not in install.message)


def check_durability(history: History, log: FinalLog) -> Iterator[str]:
    leaves = dict(enumerate(log.leaves))
    for append in history.appends:
        leaf = leaves.get(append.index, b"")
        if not leaf.startswith(bytes([1, formats.RECORD]) + append.body) or append.signature not in leaf:
            yield f"leaf {append.index} is not the acknowledged record {append.body.hex()}"
    for publication in history.publications:
        release = log.releases.get((publication.channel, publication.sequence))
        if not release or (release.index, log.collections.get(release.root)) != (
            publication.index,
            publication.packages,
        ):
            yield f"the log lacks the acknowledged {publication}"
    for node, index, leaf in history.leaves:
        if leaves.get(index) != leaf:
            yield f"{node} served a leaf {index} that differs from the final log's"
    for note, node in {read.note: read.node for read in history.checkpoints}.items():
        size, root = formats.parse_checkpoint(note)
        if size > len(leaves) or log.tree.compute_root(0, size) != root:
            yield f"{node} served a checkpoint of size {size} that is no prefix of the final log"
        if 2 * formats.count_checkpoint_signers(note, log.replica_keys) <= len(log.replica_keys):
            yield f"{node} served a checkpoint of size {size} without a majority's signatures"
    for tile in history.tiles:
        span = TILE_WIDTH**tile.level
        starts = [(tile.index * TILE_WIDTH + offset) * span for offset in range(tile.width)]
        if starts[-1] + span > len(leaves) or tile.body != b"".join(
            log.tree.compute_root(start, span) for start in starts
        ):
            yield f"{tile.node} served a wrong tile {tile.level}/{tile.index} of width {tile.width}"
    for query in history.queries:
        expected = {record.index for record in log.records[query.action] if record.index < query.checkpoint_size}
        if hidden := expected - set(query.indexes):
            yield f"records {sorted(hidden)} are missing from {query}"


def list_linearizable_reads(history: History) -> list[tuple[float, float, str, int]]:
    """Returns the start, end, node and log size of each."""
    reads = [(read.start, read.end, read.node, formats.parse_checkpoint(read.note)[0]) for read in history.checkpoints]
    reads += [
        (query.start, query.end, query.node, query.checkpoint_size)
        for query in history.queries
        if query.min_size is None or query.verdict != "accepted"
    ]
    return reads


def check_monotonicity(history: History, log: FinalLog) -> Iterator[str]:
    reads = list_linearizable_reads(history)
    sizes = [(end, size) for _, end, _, size in reads] + [(append.end, append.index + 1) for append in history.appends]
    get_known_size = index_maximums(sizes)
    for start, _, node, size in reads:
        if size < get_known_size(start):
            yield f"{node} answered a linearizable read at size {size} after size {get_known_size(start)} was shown"
    accepted_times: dict[str, float] = {}
    for query in sorted(history.queries, key=lambda query: query.end):
        content = log.get_content(query.action, query.checkpoint_size)
        is_accepted = content is not None and content[0] != formats.LOCAL
        if is_accepted != (query.verdict == "accepted") or query.checkpoint_size < (query.min_size or 0):
            yield f"the answer contradicts the log or min_size: {query}"
        if query.verdict == "accepted":
            accepted_times.setdefault(query.action, query.end)
        elif accepted_times.get(query.action, query.start) < query.start:
            yield f"an accepted action was taken back: {query}"
    accepted: set[tuple[str, str, str, int | None]] = set()
    latest_releases: dict[tuple[str, str], int] = defaultdict(int)
    for install in history.installs:
        request = (install.client, install.package, install.channel)
        if is_refusal(install) and (*request, install.requested_release) in accepted:
            yield f"a client refused what it had accepted: {install}"
        if install.release:
            accepted.add((*request, install.release))
            latest = latest_releases[install.client, install.channel]
            if install.requested_release is None and install.release < latest:
                yield f"a client took an old release as the latest after release {latest}: {install}"
            latest_releases[install.client, install.channel] = max(latest, install.release)
    for node, seconds in history.catch_up_seconds.items():
        if seconds > CATCH_UP_LIMIT_SECONDS:
            yield f"{node} had not caught up {CATCH_UP_LIMIT_SECONDS} s after healing"


def check_completion(history: History, log: FinalLog) -> Iterator[str]:
    for action in history.unsettled_actions:
        yield f"action {action} is still pending with {len(log.records[action])} records"
    for action, bindings in log.bindings.items():
        for binding in bindings:
            is_local = all(content[0] == formats.LOCAL for content in binding.outputs.values())
            if not is_local and (count := log.count_vouchers(action, binding)) < MIN_OPERATOR_COUNT:
                yield f"leaf {binding.index} binds outputs with {count} vouching operators"
    for action, records in log.records.items():
        votes = [(log.delegations[record.key_index][0], record.level) for record in records if record.is_vouching]
        if len(votes) != len(set(votes)):
            yield f"an operator has two votes at one level of action {action}: {votes}"


def check_stages(history: History, log: FinalLog) -> Iterator[str]:
    size = len(log.leaves)
    packages = {
        action: package
        for release in log.releases
        for package in log.get_packages(*release)
        if (action := log.resolve_release(*release, size).get(package.name))
    }
    for action, bindings in log.bindings.items():
        package, contents = packages.get(action), dict[str, bytes]()
        for binding in bindings:
            for name, content in binding.outputs.items():
                if name in contents:
                    if content != contents[name]:
                        yield f"leaf {binding.index} changes the binding of output {name}"
                    continue
                contents[name] = content
                stage = "local build" if content[0] == formats.LOCAL else ("agreement", "escalation")[binding.level]
                if stage != "agreement" and not log.has_dispute_proof(action, name, binding.index):
                    yield f"leaf {binding.index} binds output {name} by {stage} without a dispute proof"
                # Chance decides whether the runs of `two-valued` first prove an agreement or a dispute.
                if package and package.name != "two-valued":
                    expected = EXPECTED_STAGES.get((package.name, name), "agreement")
                    if stage != expected:
                        yield f"leaf {binding.index} binds {package.name}:{name} by {stage}; expected {expected}"
        if package and sorted(contents) != package.list_output_names():
            yield f"action {action} of {package.name} has bindings only for {sorted(contents)}"


def check_fetches(history: History, log: FinalLog) -> Iterator[str]:
    for read in history.blobs:
        if not read.is_intact:
            yield f"{read.node} served a corrupt copy of blob {read.blob}"
    for name in {name for name, _ in history.trees if not name.endswith(".local")} - log.list_bound_blobs(
        set(log.bindings)
    ):
        yield f"a store holds output {name}, which the log never accepted"
    for install in history.installs:
        if install.must_succeed and install.exit_status != 0:
            yield f"an install failed although honest mirrors were up: {install}"
        elif install.exit_status not in (0, REFUSED, UNAVAILABLE, -9) and not is_unknown_package(install):
            yield f"an install ended with an unexpected status: {install}"


def is_unknown_package(install: Install) -> bool:
    """With `--no-mirrors`, a lagging source may truthfully show the devnet's first release, which has other packages."""
    return not install.uses_mirrors and "has no package" in install.message


def classify_schedules(log: FinalLog) -> dict[int, set[bool]]:
    """Maps the index of each `Schedule` leaf to the possible values of "it has a second draw".

    An item may not apply, so both values are possible until records name the leaves that created the actions.
    """
    listed_actions: dict[str, set[str]] = defaultdict(set)
    drawn_derivations: set[str] = set()
    possible_values = {}
    for index, leaf in enumerate(log.leaves):
        if leaf[1] != formats.SCHEDULE:
            continue
        items = formats.decode_schedule_items(leaf)
        item_counts = Counter(action for _, action in items)
        values = {False}
        for derivation, action in items:
            is_created = any(record.schedule_index == index for record in log.records.get(action, []))
            if listed_actions[derivation] - {action}:
                values.add(True)
            if is_created and item_counts[action] == 1:
                if derivation in drawn_derivations:
                    values.discard(False)
                drawn_derivations.add(derivation)
            listed_actions[derivation].add(action)
        possible_values[index] = values
    return possible_values


def check_seeds(_: History, log: FinalLog) -> Iterator[str]:
    """Follows "Recomputing a seed" in docs/formats.md. No run changes the set of replicas."""
    rules_leaf = bytes([1, formats.RULES]) + (4).to_bytes(4, "little")
    if rules_leaf not in log.leaves:
        yield "no leaf selects version 4 of the rules"
        return
    rules_index = log.leaves.index(rules_leaf)
    majority = len(log.replica_keys) // 2 + 1
    majority_count = math.comb(len(log.replica_keys), majority)
    has_second_draw = classify_schedules(log)
    for index, leaf in enumerate(log.leaves[rules_index:], rules_index):
        if leaf[1] != formats.SEED:
            continue
        schedule_index = formats.Reader(leaf, 2).read_integer(8)
        root = log.tree.compute_root(0, max(schedule_index, rules_index) + 1)
        seed_input = compute_blake3(formats.prefix_domain("seed-root-input", 1, log.network_id + leaf[2:10] + root))
        divisors_by_share_count: dict[int, list[float]] = {majority: [math.inf]}
        if schedule_index > rules_index:
            values = has_second_draw[schedule_index]
            divisors_by_share_count[majority] = [(10 if is_second else 2) * majority_count for is_second in values]
            if False in values:
                divisors_by_share_count.setdefault(len(log.replica_keys), []).append(1)
        divisors = divisors_by_share_count.get(formats.Reader(leaf, 10).read_integer(4), [])
        prefix = formats.hash_seed_shares(seed_input, leaf)[:16]
        if leaf[-32:] not in [prefix + struct.pack("<d", divisor) + b"divisor1" for divisor in divisors]:
            yield f"leaf {index} has the seed {leaf[-32:].hex()}; expected {prefix.hex()} and a divisor of {divisors}"


CHECKS = {
    "P1": check_installed_outputs,
    "P2": check_durability,
    "P3": check_monotonicity,
    "P4": check_completion,
    "P5": check_fetches,
    "stages": check_stages,
    "seeds": check_seeds,
}
