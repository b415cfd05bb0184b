"""Checks of recovery that need a network without other faults. Each yields a message for each violation."""

import json
import random
import re
import time
from collections.abc import Iterator
from pathlib import Path

from checks import CATCH_UP_LIMIT_SECONDS, COMPLETION_TIMEOUT_SECONDS
from faults import flip_bit
from formats import RECORD, rewrite_checksums
from network import Network, Node, send_request, wait_until
from partitions import CONNECTION_CUTS, Links
from workload import Publisher

DAMAGED_BLOB_COUNT = 10


def get_blob_path(mirror: Node, blob: str) -> Path:
    return mirror.data_directory / "blobs" / blob[:2] / blob


def is_file_intact(path: Path) -> bool:
    try:
        data = path.read_bytes()
    except FileNotFoundError:
        return False
    return rewrite_checksums(data) == data


def wait_for_copies(mirrors: list[Node], blobs: list[str], cause: str) -> Iterator[str]:
    """Reads the files, because a request could trigger the repair. Three mirrors all hold every blob."""
    start = time.monotonic()
    paths = [get_blob_path(mirror, blob) for mirror in mirrors for blob in blobs]
    wait_until(lambda: all(map(is_file_intact, paths)), COMPLETION_TIMEOUT_SECONDS)
    print(f"waited {time.monotonic() - start:.1f} s for {len(paths)} copies after {cause}")
    for path in paths:
        if not is_file_intact(path):
            yield f"{path} is missing or corrupt {COMPLETION_TIMEOUT_SECONDS} s after {cause}"


def list_fsck_problems(network: Network, mirror: Node, leaves: list[bytes]) -> list[str]:
    """Omits corrupt uploads that only records name: a mirror scrubs only the blobs that the log has bound."""
    exit_status, output = network.run_command("fsck", "mirror", "--config", mirror.config_file)
    if exit_status not in (0, 3):
        return [f"exit status {exit_status}: {output}"]
    return [
        problem
        for problem in json.loads(output)["problems"]
        if not (match := re.match("blob ([0-9a-f]+) is corrupt", problem))
        or any(leaf[1] != RECORD and bytes.fromhex(match[1]) in leaf for leaf in leaves)
    ]


def check_mirror_repair(
    network: Network, blobs: list[str], unused_blobs: list[str], leaves: list[bytes], generator: random.Random
) -> Iterator[str]:
    """Demands every accepted output in `blobs` on every mirror, before and after damage to the running mirrors.

    `unused_blobs` belong to no release, so mirrors must copy those that one holds, but nobody rebuilds them.
    """
    mirrors = network.get_nodes("mirror")
    held_blobs = [blob for blob in unused_blobs if any(is_file_intact(get_blob_path(each, blob)) for each in mirrors)]
    print(f"lost outputs that no release uses: {len(unused_blobs) - len(held_blobs)}")
    if violations := list(wait_for_copies(mirrors, blobs + held_blobs, "the faults")):
        yield from violations
        return
    damaged_blobs = generator.sample(blobs, 4 * DAMAGED_BLOB_COUNT)
    for index, blob in enumerate(damaged_blobs):
        for mirror in mirrors if index % 4 < 2 else [generator.choice(mirrors)]:
            if index % 2:
                flip_bit(get_blob_path(mirror, blob), generator)
                status, body = send_request(f"{mirror.url}/blobs/{blob[:2]}/{blob}")
                if status == 200 and rewrite_checksums(body) != body:
                    yield f"{mirror.name} served a corrupt copy of blob {blob}"
            else:
                get_blob_path(mirror, blob).unlink()
    for blob in held_blobs[:DAMAGED_BLOB_COUNT]:
        get_blob_path(generator.choice(mirrors), blob).unlink()
        damaged_blobs.append(blob)
    yield from wait_for_copies(mirrors, damaged_blobs, "damage to running mirrors")
    lost_blobs = set(unused_blobs) - set(held_blobs)
    for mirror in mirrors:
        for problem in list_fsck_problems(network, mirror, leaves):
            if (match := re.match("blob ([0-9a-f]+) is missing", problem)) and match[1] in lost_blobs:
                continue
            yield f"fsck of {mirror.name}: {problem}"


def check_new_release(network: Network, publisher: Publisher, generator: random.Random, fault: str) -> Iterator[str]:
    """Demands that a new release becomes installable. `fault` names the only active fault."""
    start = time.monotonic()
    if not publisher.publish_change(generator):
        yield f"publish failed during the fault {fault}"
    # `status` may ask the isolated node, so an install observes the release.
    network.require_success("init", "--trust-file", network.trust_file, home=fault)
    release = publisher.history.publications[-1]
    arguments = ["install", "--build-locally", *(package.name for package in release.packages)]
    arguments += ["--channel", release.channel, "--release", str(release.sequence)]
    if not wait_until(lambda: network.run_command(*arguments, home=fault)[0] == 0, COMPLETION_TIMEOUT_SECONDS):
        yield f"release {release.sequence} is not installable after {COMPLETION_TIMEOUT_SECONDS} s of the fault {fault}"
    print(f"waited {time.monotonic() - start:.1f} s for a release during the fault {fault}")


def check_connection_cuts(links: Links, publisher: Publisher, generator: random.Random) -> Iterator[str]:
    """Demands a complete release during each of `CONNECTION_CUTS`."""
    network = links.network
    for target, direction in CONNECTION_CUTS:
        if not wait_until(lambda: bool(network.find_leader() and network.list_planners()), CATCH_UP_LIMIT_SECONDS):
            yield f"no leader or no planner exists {CATCH_UP_LIMIT_SECONDS} s after healing"
            return
        with links.cut_connections(target, direction, generator):
            yield from check_new_release(network, publisher, generator, f"{target}_{direction}_cut")


def check_scheduler_failover(links: Links, publisher: Publisher, generator: random.Random) -> Iterator[str]:
    """Demands a complete release while the planner is isolated, and one planner before and after."""
    network = links.network
    if not wait_until(lambda: len(network.list_planners()) == 1, CATCH_UP_LIMIT_SECONDS):
        yield f"{len(network.list_planners())} nodes plan after the faults"
        return
    links.isolate_nodes(network.list_planners())
    yield from check_new_release(network, publisher, generator, "isolated_planner")
    links.heal_partition()
    if not wait_until(lambda: len(network.list_planners()) == 1, CATCH_UP_LIMIT_SECONDS):
        yield f"{len(network.list_planners())} nodes plan {CATCH_UP_LIMIT_SECONDS} s after healing"
