"""Checks the five promises for replaced closures from outside, under load and faults. See docs/faults.md."""

import argparse
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import faults
import formats
from checks import (
    COMPLETION_TIMEOUT_SECONDS,
    REFUSED,
    UNAVAILABLE,
    check_completion,
    check_durability,
    check_fetches,
    check_monotonicity,
    index_maximums,
)
from collection import list_closure
from final_log import MIN_OPERATOR_COUNT
from history import History, Install
from installs import Client
from logged_recipes import LoggedPackage, RecipeLog
from main import Operation, Run, report_violations
from network import Network, wait_until
from primitives import compute_blake3
from sources import MODES, BadSource
from workload import CHANNELS, LogWorkload

CHECK_NAME = "hearth-replacement"
ROOT_PROGRAMS = ("sh", "awk", "comm", "cut", "find", "mkdir", "sha256sum", "sort")
LIBRARIES = ("libc", "zlib", "ssl")
# The runtime and the build dependencies of each package.
DEPENDENCIES = {
    "libc": ([], []), "zlib": (["libc"], []), "ssl": (["libc"], []), "curl": (["ssl", "zlib"], []),
    "git": (["curl", "zlib"], []), "lua": (["libc"], []), "static": ([], ["zlib"]),
}  # fmt: skip
# The name of the client whose policy has `replacements = false`.
PLAIN_CLIENT = "plain"
Release = tuple[str, int]


class FixPublisher:
    """Publishes fixes on `staging`, most with a rebuild that no machine can run, and promotes them."""

    def __init__(self, network: Network, history: History) -> None:
        self.network, self.history = network, history
        self.directory = network.directory / "collection"
        self.versions = dict.fromkeys(LIBRARIES, 0)
        root = self.directory / "sources/root"
        (root / "bin").mkdir(parents=True)
        for program in ROOT_PROGRAMS:
            path = shutil.copy(shutil.which(program) or program, root / "bin" / program)
            for library in re.findall(r"/\S+", subprocess.check_output(["ldd", path], text=True)):
                (root / library[1:]).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(library, root / library[1:])

    def run_command(self, *arguments: object) -> int:
        exit_status, output = self.network.run_command(
            *arguments, "--trust-file", self.network.trust_file, "--key-file", self.network.key_directory / "publisher.key"
        )
        if exit_status not in (0, REFUSED, UNAVAILABLE):
            self.history.errors.append(f"{arguments} exited with status {exit_status}: {output}")
        return exit_status

    def publish_collection(self, *, blocks_rebuild: bool, fails_check: bool = False) -> bool:
        text = '[[package]]\nname = "root"\nimport.path = "sources/root"\n'
        text += f'[template.replacement]\nroot = "root"\nscript = "exit {int(fails_check)}"\n'
        for name, (runtime_dependencies, build_dependencies) in DEPENDENCIES.items():
            version = self.versions.get(name, 0)
            text += f'[[package]]\nname = "{name}"\nversion = "{version}"\nsynthetic = {{ cpu_ms = 5, output_bytes = 1000 }}\n'
            text += f"runtime_dependencies = {runtime_dependencies}\nbuild_dependencies = {build_dependencies}\n"
            text += f"replaces.versions = {[str(earlier) for earlier in range(version)]}\n" if version else ""
            text += "resources = { cpu_count = 100000 }\n" if blocks_rebuild and name not in LIBRARIES else ""
        (self.directory / "packages.toml").write_text(text)
        return self.run_command("publish", self.directory, "--channel", "staging", "--allow-removals") == 0

    def publish_random_change(self, generator: random.Random) -> None:
        blocks_rebuild = generator.random() < 0.75
        self.versions[generator.choice(LIBRARIES)] += blocks_rebuild
        self.publish_collection(blocks_rebuild=blocks_rebuild, fails_check=generator.random() < 0.25)

    def promote_release(self, _: object = None) -> bool:
        return self.run_command("promote", "staging", "stable", "--allow-removals") == 0


def list_outputs(log: RecipeLog, release: Release, names: set[str], size: int) -> dict[str, tuple[str, bytes]] | None:
    """Returns the action and the content of each of `names`, if enough operators vouch for all within `size` leaves."""
    actions, outputs = log.resolve_release(*release, size), {}
    for name in names:
        binding = log.find_binding(actions.get(name, ""), size)
        if not binding or log.count_vouchers(actions[name], binding) < MIN_OPERATOR_COUNT:
            return None
        outputs[name] = (actions[name], binding.outputs["out"])
    return outputs


def list_valid_closures(log: RecipeLog, install: Install, size: int) -> Iterator[tuple[str, dict[str, tuple[str, bytes]]]]:
    """Follows "What a client installs" in docs/replacements.md. Yields each closure with its kind."""
    release = (install.channel, install.release or 0)
    if outputs := list_outputs(log, release, list_closure(log.get_packages(*release), [install.package]), size):
        yield "plain", outputs
    check_release, bases = log.parse_trailer(*release)
    checks = list_outputs(log, check_release, {CHECK_NAME}, size) if bases else None
    if install.client == PLAIN_CLIENT or not checks or checks[CHECK_NAME][1][0] == formats.LOCAL:
        return
    packages = log.get_packages(*check_release)
    check = next(package for package in packages if isinstance(package, LoggedPackage) and package.name == CHECK_NAME)
    replaced_set = list_closure(packages, list(check.libraries))
    for base in ((install.channel, sequence) for sequence in bases):
        old_outputs = list_outputs(log, base, list_closure(log.get_packages(*base), [install.package]), size)
        if old_outputs:
            replaced_names = replaced_set & set(old_outputs)
            new_outputs = list_outputs(log, check_release, list_closure(packages, list(replaced_names)), size)
            if new_outputs and all(
                old_outputs[name][1] == new_outputs[name][1] or (name, old_outputs[name][1]) in check.compared_outputs
                for name in replaced_names
            ):
                yield "replaced", old_outputs | new_outputs


def classify_installs(history: History, log: RecipeLog) -> Iterator[tuple[Install, str | None]]:
    """Yields each successful install with the kind of its closure, or `None` if the log permits no such closure."""
    reads = ((read.start, formats.parse_checkpoint(read.note)[0]) for read in history.checkpoints)
    # With both axes reversed, this finds the smallest size among the reads that start after a time.
    get_missing_count = index_maximums((-start, len(log.leaves) - size) for start, size in reads)
    for install in (install for install in history.installs if install.release):
        closures = list_valid_closures(log, install, len(log.leaves) - get_missing_count(-install.end))
        kinds = (
            kind
            for kind, outputs in closures
            if sorted(install.closure) == sorted((action, content[1:33].hex()) for action, content in outputs.values())
        )
        yield install, next(kinds, None)


def check_installed_closures(history: History, kinds: list[tuple[Install, str | None]]) -> Iterator[str]:
    for name, archive in history.trees:
        if (actual := compute_blake3(archive).hex()) != name:
            yield f"store entry {name} hashes to {actual}"
    for install, kind in kinds:
        if not kind:
            yield f"the closure is neither the release's nor a witnessed replacement: {install}"
    for install in history.installs:
        if install.missing_outputs or (install.exit_status > 0 and install.is_profile_changed):
            yield f"the profile lacks outputs, or a failed install changed it: {install}"


def check_progress(history: History, log: RecipeLog, kinds: list[tuple[Install, str | None]]) -> Iterator[str]:
    """A rebuild that a client has seen stays, and the default promotion makes nothing pending."""
    rebuilt = set()
    for install, kind in kinds:
        release = (install.channel, install.release or 0)
        key = (install.client, install.package, release)
        if kind == "plain" and log.parse_trailer(*release)[0] == release:
            rebuilt.add(key)
        elif kind == "replaced" and key in rebuilt:
            yield f"a client went back from the rebuild to the replacement: {install}"
    for install in history.installs:
        if install.channel == "stable" and install.uses_mirrors and install.exit_status == REFUSED:
            yield f"the promoted channel refused a package: {install}"


class ReplacementRun(Run):
    def __init__(self, network: Network, seed: int) -> None:
        self.network, self.seed, self.history, self.links = network, seed, History(), None
        self.generator = random.Random(seed)
        self.workload = LogWorkload(network, self.history, self.generator)
        self.publisher = FixPublisher(network, self.history)
        self.promote_fix("libc")
        faults.back_up_nodes(network)
        self.sources = {mode: BadSource(mode, network.get_nodes("mirror")[0].url, seed).url for mode in MODES}
        self.clients = [Client(network, self.history, name, self.sources) for name in ("a", "b", "c", PLAIN_CLIENT)]
        policy_path = network.directory / "plain.toml"
        policy_path.write_text("replacements = false\n")
        network.require_success("init", "--trust-file", network.trust_file, "--policy", policy_path, home=PLAIN_CLIENT)

    def require_step(self, description: str, run_step: Callable[[], bool]) -> None:
        if not wait_until(run_step, COMPLETION_TIMEOUT_SECONDS):
            self.history.errors.append(f"{description} did not succeed within {COMPLETION_TIMEOUT_SECONDS} s")

    def promote_fix(self, library: str) -> None:
        """Promotes a finished rebuild, and then a fix of `library` whose rebuild stays pending."""
        publisher = self.publisher
        self.require_step("a rebuild", partial(publisher.publish_collection, blocks_rebuild=False))
        self.wait_for_releases()
        self.require_step("the promotion of a rebuild", publisher.promote_release)
        publisher.versions[library] += 1
        self.require_step("a fix", partial(publisher.publish_collection, blocks_rebuild=True))
        self.require_step("the promotion of a fix", publisher.promote_release)

    def install_random_package(self, client: Client, generator: random.Random) -> None:
        package, channel, release = generator.choice(list(DEPENDENCIES)), generator.choice(CHANNELS), None
        if client.accepted and generator.random() < 0.25:
            package, channel, release = generator.choice(client.accepted)
        source = generator.choice(list(self.sources)) if generator.random() < 0.5 else ""
        kill_after = generator.uniform(0.005, 0.15) if generator.random() < 0.2 else None
        client.install_package(package, channel, release, source, kill_after=kill_after)

    def start_load(self, name: str, stop: threading.Event) -> list[threading.Thread]:
        workload = self.workload
        operations: list[tuple[Operation, float]] = [
            (workload.follow_log, 0.01), (workload.append_forged_records, 0.05), (workload.read_tiles, 0.05),
            (self.publisher.publish_random_change, 3), (self.publisher.promote_release, 1),
            *((partial(self.install_random_package, client), 0.1) for client in self.clients),
        ]  # fmt: skip
        return [self.start_thread(f"{name}-{index}", *item, stop) for index, item in enumerate(operations)]

    def install_last_fix(self) -> list[Install]:
        """After healing, a fix must reach both channels through every bad source, without its rebuild."""
        self.promote_fix("zlib")

        def install_through_source(source: str) -> None:
            client = Client(self.network, self.history, f"final-{source}", self.sources)
            for channel in CHANNELS:
                client.install_package("git", channel, source=source, must_succeed=True)

        with ThreadPoolExecutor() as executor:
            list(executor.map(install_through_source, ["", *self.sources]))
        return [install for install in self.history.installs if install.must_succeed]

    def find_violations(self, duration: float) -> dict[str, list[str]]:
        history = self.history
        self.apply_load_and_faults(duration)
        last_installs = self.install_last_fix()
        log = RecipeLog(self.read_final_log().leaves, self.network.replica_keys)
        kinds = list(classify_installs(history, log))
        unfixed = [install for install, kind in kinds if install in last_installs and kind != "replaced"]
        history.errors += [f"{node.name} exited by itself" for node in self.network.nodes if node.unexpected_exit_count]
        print(f"seed {self.seed}: {len(log.leaves)} leaves, {len(log.releases)} releases")
        print(f"install exit statuses: {dict(Counter(install.exit_status for install in history.installs))}")
        print(f"closures: {json.dumps(Counter(f'{install.channel} {kind}' for install, kind in kinds))}")
        return {
            "P1": list(check_installed_closures(history, kinds)),
            "P2": list(check_durability(history, log)),
            "P3": [*check_monotonicity(history, log), *check_progress(history, log, kinds)],
            "P4": [*check_completion(history, log), *(f"the last fix is missing: {install}" for install in unfixed)],
            "P5": list(check_fetches(history, log)),
            "other": history.errors,
        }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hearth", type=Path, required=True, help="the release binary")
    parser.add_argument("--seed", type=int, default=1, help="fixes the faults and the workload, but not their timing")
    parser.add_argument("--duration", type=float, default=60, help="seconds of faults")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix=f"hearth-replacements-{arguments.seed}-"))
    network = Network(arguments.hearth.resolve(), directory)
    try:
        run = ReplacementRun(network, arguments.seed)
        violations = run.find_violations(arguments.duration)
    finally:
        for node in network.nodes:
            node.send_signal(signal.SIGKILL)
    return report_violations(run, violations)


if __name__ == "__main__":
    sys.exit(main())
