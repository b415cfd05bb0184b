"""Checks Hearth's five promises from outside, under load and faults. See docs/faults.md."""

import argparse
import json
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import faults
from answer_checks import check_answers, check_release_counts
from answers import Observer
from checks import CATCH_UP_LIMIT_SECONDS, CHECKS, COMPLETION_TIMEOUT_SECONDS
from collection import ALL_PACKAGES, REPRODUCIBLE_PACKAGES
from final_log import FinalLog
from history import History
from installs import Client
from network import Network, Node, send_request, wait_until
from partitions import Links
from repairs import check_connection_cuts, check_mirror_repair, check_scheduler_failover
from rosters import Curator, check_rosters
from sources import MODES, BadSource
from workload import CHANNELS, LogWorkload, Publisher

CLIENT_COUNT = 6
# Enough for a certified snapshot.
INITIAL_ROSTER_CHANGE_COUNT = 7
PREVIOUS_BUILD_SECONDS = 15
MAX_PRINTED_VIOLATION_COUNT = 5
Operation = Callable[[random.Random], object]


class Run:
    def __init__(self, network: Network, seed: int, has_partitions: bool) -> None:
        self.links = Links(network, seed) if has_partitions else None
        self.network, self.seed, self.history = network, seed, History()
        self.generator = random.Random(seed)
        self.workload = LogWorkload(network, self.history, self.generator)
        self.sample_packages = network.list_sample_packages()
        self.publishers = [Publisher(network, self.history, channel) for channel in CHANNELS]
        for publisher in self.publishers:
            publisher.publish_change(self.generator)
        self.wait_for_releases()
        faults.back_up_nodes(network)
        mirror = network.get_nodes("mirror")[0]
        self.sources = {mode: BadSource(mode, mirror.url, seed).url for mode in MODES}
        self.sources["stale_copy"] = str(shutil.copytree(mirror.backup_directory, network.directory / "stale-copy"))
        print(f"sources: {self.sources}")
        self.clients = [Client(network, self.history, f"client-{index}", self.sources) for index in range(CLIENT_COUNT)]
        self.observers = [
            Observer(network, self.history, f"observer-{index}", publisher, self.sources)
            for index, publisher in enumerate(self.publishers * 3)
        ]

    def wait_for_releases(self) -> None:
        for channel in CHANNELS:
            exit_status, output = self.network.run_command(
                "status", "--channel", channel, "--wait", "--timeout", COMPLETION_TIMEOUT_SECONDS,
                "--trust-file", self.network.trust_file,
            )  # fmt: skip
            if exit_status not in (0, 3):
                self.history.errors.append(f"channel {channel} did not finish building: {output}")

    def start_thread(self, name: str, operation: Operation, pause: float, stop: threading.Event) -> threading.Thread:
        def repeat_operation() -> None:
            generator = random.Random(f"{self.seed}/{name}")
            try:
                while not stop.wait(generator.uniform(0, 2 * pause)):
                    operation(generator)
            except Exception:  # noqa: BLE001 (any exception fails the run)
                self.history.errors.append(f"{name}: {traceback.format_exc()}")

        thread = threading.Thread(target=repeat_operation, daemon=True)
        thread.start()
        return thread

    def start_load(self, name: str, stop: threading.Event) -> list[threading.Thread]:
        workload = self.workload
        operations: list[tuple[Operation, float]] = [
            (workload.follow_log, 0.01), (workload.append_forged_records, 0.05),
            (workload.read_tiles, 0.1), (workload.read_blob, 0.02),
        ]  # fmt: skip
        operations += [(publisher.publish_change, 1) for publisher in self.publishers]
        operations += [(partial(workload.query_replica, node), 0.02) for node in workload.replicas * 2]
        operations += [(client.run_random_command, 0.1) for client in self.clients]
        for observer in self.observers:
            operations += [
                (observer.run_random_command, 0.02),
                (observer.query_scheduler, 0.05),
                (observer.read_dashboard, 0.1),
            ]
        return [self.start_thread(f"{name}-{index}", *item, stop) for index, item in enumerate(operations)]

    def upgrade_under_load(self, binary: Path) -> None:
        """Lets the previous build write the nodes' and the clients' data, and replaces it without stopping the load."""
        stop = threading.Event()
        threads = self.start_load("previous", stop)
        time.sleep(PREVIOUS_BUILD_SECONDS)
        self.network.restart_nodes(binary)
        stop.set()
        for thread in threads:
            thread.join()

    def apply_load_and_faults(self, duration: float) -> None:
        stop_load, stop_faults = threading.Event(), threading.Event()
        load_threads = self.start_load("load", stop_load)
        curator = Curator(self.network)
        for index in range(INITIAL_ROSTER_CHANGE_COUNT):
            curator.reweight_volunteers(random.Random(index))
        load_threads.append(self.start_thread("curator", curator.reweight_volunteers, 1, stop_load))
        fault_threads = [
            self.start_thread(
                role, partial(faults.inject_faults, self.network, self.history, role, stop=stop_faults), 0, stop_faults
            )
            for role in faults.FAULTS
        ]
        if self.links:
            operation = partial(self.links.inject_partitions, self.history, stop_faults)
            fault_threads.append(self.start_thread("partitions", operation, 0, stop_faults))
            operation = partial(self.links.inject_connection_cuts, self.history, stop_faults)
            fault_threads.append(self.start_thread("connection cuts", operation, 0, stop_faults))
        time.sleep(duration)
        stop_faults.set()
        stopped_at = time.monotonic()
        for thread in fault_threads:
            thread.join()
        self.measure_catch_up(max(stopped_at, self.history.healed_at))
        stop_load.set()
        for thread in load_threads:
            thread.join()

    def measure_catch_up(self, start: float) -> None:
        size = max(append.index for append in self.history.appends) + 1

        def is_current(node: Node) -> bool:
            if node.role == "log":
                return self.workload.read_checkpoint(node) >= size
            status, body = send_request(f"{node.url}/v1/evidence-size?min_size={size}&wait_ms=100")
            return status == 200 and int(body) >= size

        for node in self.workload.replicas + self.network.get_nodes("mirror"):
            wait_until(partial(is_current, node), CATCH_UP_LIMIT_SECONDS)
            self.history.catch_up_seconds[node.name] = time.monotonic() - start

    def list_required_outputs(self, log: FinalLog) -> tuple[list[str], list[str]]:
        """Returns the accepted outputs that a release uses, and the other accepted outputs."""
        actions = {action for each in log.releases for action in log.resolve_release(*each, len(log.leaves)).values()}
        outputs = log.list_bound_blobs(actions | self.network.fetch_sample_actions(self.sample_packages))
        return sorted(outputs), sorted(log.list_bound_blobs(set(log.bindings)) - outputs)

    def wait_for_verdicts(self) -> None:
        deadline = self.history.healed_at + COMPLETION_TIMEOUT_SECONDS
        self.wait_for_releases()
        settled_actions: set[str] = set()

        def are_actions_settled() -> bool:
            log = self.read_final_log()
            for action in log.scheduled_actions - settled_actions:
                query = self.workload.query_action(self.generator.choice(self.workload.replicas), action)
                # The replicas ignore an item of a `Schedule` entry whose derivation is no longer open.
                is_ignored = query and query.verdict == "unscheduled" and action not in log.records
                if is_ignored or (query and log.find_binding(action, query.checkpoint_size)):
                    settled_actions.add(action)
            self.history.unsettled_actions = sorted(
                (log.scheduled_actions - settled_actions) | log.list_partly_bound_actions()
            )
            return not self.history.unsettled_actions

        wait_until(are_actions_settled, deadline - time.monotonic())
        print(
            f"settled actions: {len(settled_actions)}, {time.monotonic() - self.history.healed_at:.1f} s after healing"
        )

    def install_through_source(self, source: str) -> None:
        client = Client(self.network, self.history, f"final-{source}", self.sources)
        for channel in CHANNELS:
            for package in REPRODUCIBLE_PACKAGES[-2:] if source else ALL_PACKAGES:
                has_consent = package not in REPRODUCIBLE_PACKAGES
                client.install_package(package, channel, source=source, has_consent=has_consent, must_succeed=True)

    def read_final_log(self) -> FinalLog:
        """Reads the whole log from every replica, and returns the last and therefore longest copy.

        A replica that finds a corrupt leaf while it reads rebuilds its index, so it has until the catch-up limit.
        """
        size = 0
        leaves: list[bytes] = []

        def read_whole_log(node: Node) -> bool:
            nonlocal size, leaves
            size, leaves = self.workload.read_checkpoint(node), []
            while page := self.workload.read_leaves(node, len(leaves)):
                leaves += page
            return 0 < size <= len(leaves)

        deadline = self.history.healed_at + CATCH_UP_LIMIT_SECONDS
        for node in self.workload.replicas:
            if not wait_until(partial(read_whole_log, node), deadline - time.monotonic()):
                self.history.errors.append(f"{node.name} served {len(leaves)} leaves under checkpoint {size}")
        return FinalLog(leaves, self.network.replica_keys, self.history.collections)

    def find_violations(self, duration: float) -> dict[str, list[str]]:
        history = self.history
        self.apply_load_and_faults(duration)
        self.wait_for_verdicts()
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.install_through_source, ["", *self.sources]))
        log = self.read_final_log()
        outputs, unused_outputs = self.list_required_outputs(log)
        mirror_violations = check_mirror_repair(self.network, outputs, unused_outputs, log.leaves, self.generator)
        repair_violations = {"mirror repair": list(mirror_violations)}
        if self.links:
            failover_violations = check_scheduler_failover(self.links, self.publishers[0], self.generator)
            repair_violations["scheduler failover"] = list(failover_violations)
            cut_violations = check_connection_cuts(self.links, self.publishers[0], self.generator)
            repair_violations["connection cuts"] = list(cut_violations)
        exit_status, output = self.network.run_command("audit", "--log", "--trust-file", self.network.trust_file)
        if exit_status != 0:
            history.errors.append(f"audit --log exited with status {exit_status}: {output}")
        log = self.read_final_log()
        for node in self.network.nodes:
            if node.has_exited() or node.unexpected_exit_count:
                history.errors.append(f"{node.name} exited by itself")
        counts = history.count_events()
        history.errors += [
            f"the run has no {name}"
            for name in counts
            if not counts[name] and name not in ("errors", "unsettled_actions")
        ]
        print(f"seed {self.seed}: {len(log.leaves)} leaves, {len(log.bindings)} bound actions, {counts}")
        print(f"install exit statuses: {dict(Counter(install.exit_status for install in history.installs))}")
        print(f"answers: {dict(sorted(Counter(each.origin + ' ' + each.status for each in history.answers).items()))}")
        print(f"slowest catch-up: {max(history.catch_up_seconds.values()):.1f} s")
        violations = {promise: list(check(history, log)) for promise, check in CHECKS.items()}
        violations["rosters"] = list(check_rosters(history, log))
        violations["answers"] = [*check_answers(history, log), *check_release_counts(self.network, log)]
        return violations | repair_violations | {"other": history.errors}


def report_violations(run: Run, violations: dict[str, list[str]]) -> int:
    """Returns the exit status. The run's directory is kept if there is a violation."""
    network, directory = run.network, run.network.directory
    for promise, messages in violations.items():
        print(f"{promise}: {len(messages)} violations")
        for message in messages[:MAX_PRINTED_VIOLATION_COUNT]:
            print(f"  {message[:1500]}")
    if any(violations.values()):
        run.history.write_json(directory / "history.json")
        (directory / "violations.json").write_text(json.dumps(violations, indent=1))
        print(f"history.json, violations.json and the nodes' logs are in {directory}")
        return 1
    for node in network.nodes:
        node.has_exited(timeout=10)
    shutil.rmtree(directory)
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hearth", type=Path, required=True, help="the release binary")
    parser.add_argument("--seed", type=int, default=1, help="fixes the faults and the workload, but not their timing")
    parser.add_argument("--duration", type=float, default=60, help="seconds of faults")
    parser.add_argument(
        "--partitions", action="store_true", help="also delay, reorder and partition the nodes' traffic"
    )
    parser.add_argument("--previous-hearth", type=Path, help="an earlier binary, which writes the initial data")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix=f"hearth-promises-{arguments.seed}-"))
    network = Network((arguments.previous_hearth or arguments.hearth).resolve(), directory)
    dashboard = network.start_dashboard()
    try:
        run = Run(network, arguments.seed, arguments.partitions)
        if arguments.previous_hearth:
            run.upgrade_under_load(arguments.hearth.resolve())
        violations = run.find_violations(arguments.duration)
    finally:
        dashboard.kill()
        dashboard.wait()
        for node in network.nodes:
            node.send_signal(signal.SIGKILL)
    return report_violations(run, violations)


if __name__ == "__main__":
    sys.exit(main())
