"""Checks each answer against "What an answer means" in docs/evidence.md."""

import dataclasses
import json
from collections import Counter
from collections.abc import Iterator

from answers import NOT_KNOWN
from checks import index_maximums, is_refusal, list_linearizable_reads
from collection import list_closure
from final_log import FinalLog
from formats import LOCAL
from history import Answer, History
from network import Network

ACCEPTANCES = ("accepted", "installable", "needs_local_build", "built_locally", "unchanged")
# No package of the test fails, so `failed` and `inconclusive` are never true.
REFUSALS = ("pending", "waiting", "building", "disputed", "blocked", "abandoned", "refused")


def is_answer_true(answer: Answer, log: FinalLog, sequence: int, min_size: int, max_size: int) -> bool:
    """Whether `answer` holds for release `sequence` at some log size from `min_size` to `max_size`."""
    release = (answer.channel, sequence)
    if answer.status == "match" and "--source" in answer.detail:
        # A listing is not verified, so the replaying source may show that of the other channel.
        releases = (key for key, each in log.releases.items() if each.index < max_size)
        return any(answer.package in package.description for key in releases for package in log.get_packages(*key))
    if answer.origin == "search":
        has_match = any(answer.package in package.description for package in log.get_packages(*release))
        return answer.status == ("match" if has_match else "no_match")
    if answer.origin == "diff":
        size = max_size if answer.status == "variants" else min_size
        records = log.records.get(log.resolve_release(*release, size).get(answer.package, ""), [])
        variant_count = len({str(each.outputs) for each in records if each.is_vouching and each.index < size})
        return answer.status != "error" and (answer.status == "variants") == (variant_count > 1)
    if answer.status in ACCEPTANCES:
        return log.is_package_bound(*release, answer.package, max_size)
    is_published = release in log.releases and log.releases[release].index < max_size
    is_retired = is_published and not log.is_latest(*release, max_size)
    if answer.origin == "status --wait" and (answer.exit_status == 0 or not is_retired):
        return False
    # A later release can bring the package back, so each release between the two sizes counts.
    sizes = [min_size, *(each.index + 1 for each in log.releases.values() if min_size <= each.index < max_size)]
    if answer.status == "abandoned" and not any(
        release in log.releases and log.releases[release].index < size and log.is_abandoned(*release, answer.package, size)
        for size in sizes
    ):
        return False
    return answer.status in REFUSALS and not log.is_package_bound(*release, answer.package, min_size)


def list_answers(history: History) -> list[Answer]:
    """Adds the installs that succeeded, and those that were refused without `--no-mirrors`."""
    return history.answers + [
        Answer(
            each.start, each.end, "install", each.channel, each.package, each.requested_release, each.release,
            "accepted" if each.release else "refused", each.exit_status, each.message,
        )
        for each in history.installs
        if each.release or (each.uses_mirrors and is_refusal(each))
    ]  # fmt: skip


def check_answers(history: History, log: FinalLog) -> Iterator[str]:
    reads = list_linearizable_reads(history)
    get_min_size = index_maximums(
        [(end, size) for _, end, _, size in reads]
        + [(each.end, each.index + 1) for each in history.appends]
        + [(each.end, each.index + 1) for each in history.publications]
        + [(each.end, each.checkpoint_size) for each in history.installs]
    )
    # With both axes reversed, this finds the smallest size among the reads that start after a time.
    get_missing_count = index_maximums((-start, len(log.leaves) - size) for start, _, _, size in reads)
    accepted_times: dict[tuple[str, int | None, str], float] = {}
    for answer in sorted(list_answers(history), key=lambda answer: answer.end):
        if answer.status == NOT_KNOWN:
            continue
        sizes = (get_min_size(answer.start), len(log.leaves) - get_missing_count(-answer.end))
        first, last = (log.find_latest_sequence(answer.channel, size) for size in sizes)
        # Evidence of any age supports these answers.
        if answer.status in (*ACCEPTANCES, "match", "variants") and answer.status != "unchanged":
            first = first if answer.origin in ("status", "status --wait", "dashboard") else 1
        sequences = [answer.requested_release] if answer.requested_release else range(first, last + 1)
        summary = dataclasses.replace(answer, detail=answer.detail[:600])
        if not any(answer.release in (None, each) and is_answer_true(answer, log, each, *sizes) for each in sequences):
            yield f"the log contradicts this answer at sizes {sizes}, where the latest release is {last}: {summary}"
        key = (answer.channel, answer.release or answer.requested_release, answer.package)
        if answer.status in ACCEPTANCES and answer.release:
            accepted_times.setdefault(key, answer.end)
        elif answer.status in REFUSALS and accepted_times.get(key, answer.start) < answer.start:
            yield f"an acceptance was taken back: {summary}"


def check_release_counts(network: Network, log: FinalLog) -> Iterator[str]:
    """Compares the status of each release, which replicas derive from differences, with its whole graph.

    Every scheduled action must be bound in `log`.
    """
    size = len(log.leaves)
    for channel, sequence in log.releases:
        packages, actions = log.get_packages(channel, sequence), log.resolve_release(channel, sequence, size)
        contents = {name: content for name, action in actions.items() if (content := log.get_content(action, size))}
        local_names = {name for name, content in contents.items() if content[0] == LOCAL}
        # A package's status covers all of its own outputs, but only `out` of its dependencies.
        local_output_names = {
            name
            for name in contents
            for binding in log.bindings[actions[name]]
            if any(value[0] == LOCAL for value in binding.outputs.values())
        }
        expected = Counter(
            "needs_local_build_count"
            if name in local_output_names or local_names & list_closure(packages, [name])
            else "installable_count"
            for name in contents
        )
        expected.update(package_count=len(packages))
        for name in {package.name for package in packages} - set(contents):
            if log.is_abandoned(channel, sequence, name, size):
                expected.update(abandoned_count=1)
            else:
                expected.update(["building_count" if name in actions else "waiting_count"])
        _, output = network.run_command(
            "status", "--channel", channel, "--release", sequence, "--trust-file", network.trust_file
        )
        if packages and Counter(json.loads(output).get("progress")) != expected:
            yield f"release {sequence} of {channel} has {expected}, but its status is {json.loads(output)}"
