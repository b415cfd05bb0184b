"""A user who asks about packages through every command, endpoint and page that reports on one."""

import json
import random
import re
import time
from typing import Any

from collection import ALL_PACKAGES, DISPUTED_PACKAGES
from history import Answer, History
from network import Network, send_request
from workload import Publisher

WAIT_TIMEOUT_SECONDS = 5
NOT_KNOWN = "not_known"
# The status of a command that printed only an error.
ERROR_STATUSES = {2: "absent", 3: "refused", 4: NOT_KNOWN}


class Observer:
    """Asks about the channel of `publisher`."""

    def __init__(
        self, network: Network, history: History, home: str, publisher: Publisher, sources: dict[str, str]
    ) -> None:
        self.network, self.history, self.publisher, self.channel = network, history, publisher, publisher.channel
        self.home = home
        self.stale_sources = [sources["stale_copy"], sources["replay"]]
        network.require_success("init", "--trust-file", network.trust_file, "--channel", self.channel, home=self.home)
        network.require_success("install", "--build-locally", *ALL_PACKAGES, home=self.home)

    def choose_release(self, generator: random.Random) -> int | None:
        """Returns one of the last three acknowledged releases, or `None` for the latest."""
        sequences = [each.sequence for each in self.history.publications if each.channel == self.channel]
        return generator.choice(sequences[-3:]) if generator.random() < 0.5 else None

    def run_random_command(self, generator: random.Random) -> None:
        command = generator.choice(["status", "status --wait", "why", "diff", "search", "upgrade"])
        package = generator.choice(DISPUTED_PACKAGES if command == "diff" else ALL_PACKAGES)
        package = self.publisher.description if command == "search" else package
        release = None if command in ("search", "upgrade") else self.choose_release(generator)
        arguments: list[object] = [*command.split(), package]
        arguments += ["--release", release] if release else []
        arguments += ["--timeout", WAIT_TIMEOUT_SECONDS] if command == "status --wait" else []
        arguments += ["--build-locally"] if command == "upgrade" else []
        if "status" not in command and generator.random() < 0.5:
            arguments += ["--source", generator.choice(self.stale_sources)]
        home = self.home
        # A client without state cannot tell from its own checkpoint that a source is stale.
        if command != "upgrade" and generator.random() < 0.5:
            home = f"{self.home}-{generator.getrandbits(64):x}"
            self.network.require_success(
                "init", "--trust-file", self.network.trust_file, "--channel", self.channel, home=home
            )
        start = time.monotonic()
        exit_status, output = self.network.run_command(*arguments, home=home)
        end, report = time.monotonic(), json.JSONDecoder().raw_decode(output)[0]
        status, sequence = parse_report(command, exit_status, report)
        detail = json.dumps([arguments, report])
        self.history.answers.append(
            Answer(start, end, command, self.channel, package, release, sequence, status, exit_status, detail)
        )

    def query_scheduler(self, generator: random.Random) -> None:
        node, package = generator.choice(self.network.get_nodes("scheduler")), generator.choice(ALL_PACKAGES)
        release, start = self.choose_release(generator), time.monotonic()
        query = f"package={package}" + (f"&sequence={release}" if release else "")
        code, body = send_request(f"{node.url}/v1/releases/{self.channel}?{query}")
        status, sequence = parse_report("status", 0, json.loads(body)) if code == 200 else (parse_error(code), None)
        self.history.answers.append(
            Answer(
                start, time.monotonic(), "scheduler", self.channel, package, release, sequence, status, code, node.name
            )
        )

    def read_dashboard(self, generator: random.Random) -> None:
        package, start = generator.choice(ALL_PACKAGES), time.monotonic()
        code, body = send_request(f"{self.network.dashboard_url}/channels/{self.channel}/packages/{package}")
        status = re.findall(r'class="badge (\w+)"', body.decode())[0] if code == 200 else parse_error(code)
        self.history.answers.append(
            Answer(start, time.monotonic(), "dashboard", self.channel, package, None, None, status, code, "")
        )


def parse_error(http_status: int) -> str:
    return {0: NOT_KNOWN, 503: NOT_KNOWN, 404: "absent"}.get(http_status, "error")


def parse_report(command: str, exit_status: int, report: Any) -> tuple[str, int | None]:
    """Returns the status and the release sequence that a command reported."""
    if list(report) == ["error"] or exit_status not in (0, 3) or (command == "upgrade" and exit_status):
        return ERROR_STATUSES.get(exit_status, "error"), None
    if command == "search":
        return "match" if report else "no_match", None
    if command == "upgrade":
        return "accepted" if report["packages"][0]["is_changed"] else "unchanged", report["releases"][0]["sequence"]
    if command == "diff":
        return "variants" if report["right"] else "one_output", report.get("release_sequence")
    if command == "why":
        return report["status"], report["release_sequence"]
    return report["package"]["status"], report["sequence"]
