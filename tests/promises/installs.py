"""A developer's client, whose store is inspected after every command."""

import json
import random
import re
import time
from typing import Any

from collection import ALL_PACKAGES
from formats import encode_nar
from history import History, Install
from network import Network
from workload import CHANNELS

ENTRY_PATTERN = r"[0-9a-f]{64}(\.local)?"


def get_entry_name(member: dict[str, Any]) -> str:
    """Returns the store entry of a package in a manifest or in a command's report."""
    return str(member["output"]["id"]) + (".local" if member.get("is_built_locally") or "local_run" in member else "")


class Client:
    def __init__(self, network: Network, history: History, name: str, sources: dict[str, str]) -> None:
        self.network, self.history, self.name, self.sources = network, history, name, sources
        self.data_directory = network.directory / name / "data"
        self.accepted: list[tuple[str, str, int]] = []
        network.require_success("init", "--trust-file", network.trust_file, home=name)

    def read_manifest(self) -> str:
        path = self.data_directory / "profiles/default/current/manifest.json"
        return path.read_text() if path.parent.is_symlink() else '{"manifest": {"packages": {}}}'

    def list_local_outputs(self) -> set[str]:
        return {path.name for path in self.data_directory.glob("store/*.local")}

    def inspect_store(self) -> list[str]:
        """Records every tree in the store, and returns the current generation's missing outputs."""
        paths = [path for path in self.data_directory.glob("store/*") if re.fullmatch(ENTRY_PATTERN, path.name)]
        self.history.trees.update((path.name, encode_nar(path)) for path in paths)
        outputs = set(map(get_entry_name, json.loads(self.read_manifest())["manifest"]["packages"].values()))
        return sorted(outputs - {path.name for path in paths})

    def install_package(
        self, package: str, channel: str, release: int | None = None, source: str = "",
        *, uses_mirrors: bool = True, has_consent: bool = False, kill_after: float | None = None,
        must_succeed: bool = False,
    ) -> None:  # fmt: skip
        arguments = ["install", package, "--channel", channel]
        arguments += ["--release", str(release)] if release else []
        arguments += ["--source", self.sources[source]] if source else []
        arguments += [] if uses_mirrors else ["--no-mirrors"]
        arguments += ["--build-locally"] if has_consent else []
        previous_manifest, local_outputs, start = self.read_manifest(), self.list_local_outputs(), time.monotonic()
        exit_status, output = self.network.run_command(*arguments, home=self.name, kill_after=kill_after)
        end, sequence, checkpoint_size, closure = time.monotonic(), None, 0, []
        if exit_status == 0:
            report = json.loads(output)
            sequence, checkpoint_size = report["releases"][0]["sequence"], report["releases"][0]["checkpoint_size"]
            closure = [(member["action"], get_entry_name(member)) for member in report["closure"]]
            self.accepted.append((package, channel, sequence))
        self.history.installs.append(
            Install(
                start, end, self.name, package, channel, release, source, uses_mirrors, has_consent, exit_status,
                output if exit_status else "", sequence, checkpoint_size, closure, self.inspect_store(),
                self.read_manifest() != previous_manifest, bool(self.list_local_outputs() - local_outputs), must_succeed,
            )
        )  # fmt: skip

    def run_random_command(self, generator: random.Random) -> None:
        kill_after = generator.uniform(0.005, 0.15) if generator.random() < 0.3 else None
        source = generator.choice(list(self.sources)) if generator.random() < 0.6 else ""
        uses_mirrors = source in ("", "stall") or generator.random() < 0.7
        choice = generator.random()
        if choice < 0.15 and self.accepted:
            for arguments in (("remove", self.accepted[-1][0]), ("rollback",), ("gc", "--keep", "0")):
                if generator.random() < 0.7:
                    self.network.run_command(*arguments, home=self.name, kill_after=kill_after and kill_after / 3)
            if missing_outputs := self.inspect_store():
                self.history.errors.append(f"{self.name} lacks {missing_outputs} after remove, rollback or gc")
            return
        package, channel = generator.choice(ALL_PACKAGES), generator.choice(CHANNELS)
        release = None
        if choice < 0.45 and self.accepted:
            package, channel, release = generator.choice(self.accepted)
        self.install_package(
            package, channel, release, source,
            uses_mirrors=uses_mirrors, has_consent=generator.random() < 0.6, kill_after=kill_after,
        )  # fmt: skip
