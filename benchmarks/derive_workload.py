"""Rewrites a workload from `hearth-bench generate` into a variant that the generator lacks.

Usage: derive_workload.py VARIANT DIRECTORY

`debian` reads an uncompressed Packages index from standard input.
"""

import argparse
import json
import random
import re
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Row = dict[str, Any]

BOOTSTRAP_STAGE_COUNT = 60
# Before the time factor.
BOOTSTRAP_STAGE_MS = 120_000
DOMINANT_MACHINE_SHARE = 0.7
OVERLAPPING_CHANGE_SIZES = (800, 30)
FAULT_DURATION_MS = 15_000
# As in `generate deep`, only packages with at most this many dependents are nondeterministic.
MAX_NONDETERMINISTIC_DEPENDENTS = 60


@dataclass
class Workload:
    packages: list[Row]
    events: list[Row]
    fleet: Row
    bounds: Row

    def get_peak_ms(self) -> int:
        return round(float(self.bounds["lower_bounds"]["default"]["p99"]["bound_ms"]) / 3)

    def get_change(self) -> Row:
        revision = self.bounds["final_revision"]
        return next(event for event in self.events if event.get("revision") == revision)


def compute_capacity(operator: Row) -> float:
    return float(sum(each["slots"] * each["speed"] for each in operator["machines"]))


def let_largest_forge(workload: Workload) -> None:
    """Moves the colluders' scripts to the largest operators."""
    operators = sorted(workload.fleet["operators"], key=compute_capacity, reverse=True)
    scripts = [operator["behaviour"] for operator in operators]
    scripts.sort(key=lambda script: script["kind"] != "collude")
    for operator, script in zip(operators, scripts, strict=True):
        operator["behaviour"] = script


def let_largest_abstain(workload: Workload) -> None:
    """Makes the largest operators the colluders, and takes them offline for the rebuild."""
    let_largest_forge(workload)
    machine_names = set()
    for operator in workload.fleet["operators"]:
        if operator["behaviour"]["kind"] == "collude":
            operator["behaviour"] = {"kind": "honest"}
            machine_names |= {machine["name"] for machine in operator["machines"]}
            event = {"phase": "rebuild", "at_ms": 0, "type": "operator_offline"}
            workload.events.append(event | {"operator": operator["name"]})
    workload.events = [each for each in workload.events if each.get("machine") not in machine_names]


def delay_collusion(workload: Workload) -> None:
    """Lets the colluders build honestly until peak load, and then forge every action."""
    for event in workload.events:
        if event["type"] == "collusion_start":
            event["at_ms"] = workload.get_peak_ms()
    for operator in workload.fleet["operators"]:
        if operator["behaviour"]["kind"] == "collude":
            operator["behaviour"]["forge_probability"] = 1.0


def add_bootstrap(workload: Workload) -> None:
    """Puts a chain below the core package, and changes its first stage."""
    core = workload.packages[0]
    cpu_ms = BOOTSTRAP_STAGE_MS * workload.bounds["time_factor"]
    names = [f"stage-{index}" for index in range(BOOTSTRAP_STAGE_COUNT)]
    workload.packages[:0] = [
        core | {"name": name, "cpu_ms": cpu_ms, "build_deps": names[:index][-1:]} for index, name in enumerate(names)
    ]
    core["build_deps"] = names[-1:]
    workload.get_change()["changed"] = names[:1]


def add_dominant_operator(workload: Workload) -> None:
    """Gives one honest operator most of the machines. Every other keeps at least one."""
    operators = workload.fleet["operators"]
    honest_operators = (each for each in operators if each["behaviour"]["kind"] == "honest")
    dominant = max(honest_operators, key=compute_capacity)
    others = [operator for operator in operators if operator is not dominant]
    machine_count = sum(len(operator["machines"]) for operator in operators)
    while len(dominant["machines"]) < DOMINANT_MACHINE_SHARE * machine_count:
        largest = max(others, key=lambda operator: len(operator["machines"]))
        dominant["machines"].append(largest["machines"].pop())


def add_overlapping_releases(workload: Workload) -> None:
    """Publishes further changes on other channels while the first one builds."""
    change, rng = workload.get_change(), random.Random(workload.bounds["seed"])
    for index, size in enumerate(OVERLAPPING_CHANGE_SIZES, start=1):
        change = change | {
            "at_ms": index * workload.get_peak_ms(),
            "revision": f"overlap-{index}",
            "submitter": f"maintainer-{index}",
            "parent": change["revision"],
            "changed": [package["name"] for package in rng.sample(workload.packages, size)],
        }
        workload.events.append(change)
    workload.bounds["final_revision"] = change["revision"]


def add_returning_machines(workload: Workload) -> None:
    """Keeps every third machine offline until peak load, when all of those return at once."""
    names = [machine["name"] for operator in workload.fleet["operators"] for machine in operator["machines"]][::3]
    returning_names = set(names)
    workload.events = [each for each in workload.events if each.get("machine") not in returning_names]
    for event_type, at_ms in (("machine_offline", 0), ("machine_online", workload.get_peak_ms())):
        workload.events += [{"phase": "rebuild", "at_ms": at_ms, "type": event_type, "machine": name} for name in names]


def crash_both_leaders(workload: Workload) -> None:
    """Kills the planner and the log's leader together at peak load."""
    fault = {"phase": "rebuild", "at_ms": workload.get_peak_ms(), "type": "node_fault", "kind": "crash"}
    workload.events += [fault | {"role": role, "duration_ms": FAULT_DURATION_MS} for role in ("scheduler", "storage")]


def parse_debian_index(text: str) -> dict[str, dict[str, str]]:
    stanzas = (re.findall(r"^([\w-]+): (.*)$", each, re.MULTILINE) for each in text.split("\n\n"))
    return {fields["Package"]: fields for fields in map(dict, stanzas) if fields}


def sort_debian_packages(index: dict[str, dict[str, str]]) -> dict[str, list[str]]:
    """Returns each package's first alternatives, in topological order. Edges that close a cycle are dropped."""
    dependencies: dict[str, list[str]] = {}
    visited_names = set()

    def list_dependencies(name: str) -> Iterator[str]:
        fields = (index[name].get(key, "") for key in ("Pre-Depends", "Depends"))
        matches = (re.match(r"\s*([^\s:|]+)", each) for each in ",".join(fields).split(","))
        return (match[1] for match in matches if match and match[1] in index)

    def visit_package(name: str) -> None:
        if name not in visited_names:
            visited_names.add(name)
            for other in list_dependencies(name):
                visit_package(other)
            dependencies[name] = sorted(dependencies.keys() & list_dependencies(name))

    for name in index:
        visit_package(name)
    return dependencies


def use_debian_graph(workload: Workload) -> None:
    """Takes the graph and the sizes from Debian, and changes libc6. Larger packages build longer."""
    index = parse_debian_index(sys.stdin.read())
    dependencies = sort_debian_packages(index)
    dependent_counts = dict.fromkeys(dependencies, 0)
    for name in reversed(dependencies):
        for other in dependencies[name]:
            dependent_counts[other] += 1 + dependent_counts[name]
    rng = random.Random(workload.bounds["seed"])
    templates = rng.choices(workload.packages, k=len(index))
    names_by_size = sorted(index, key=lambda name: int(index[name]["Size"]))
    build_times = dict(zip(names_by_size, sorted(each["cpu_ms"] for each in templates), strict=True))
    new_names = {name: f"package-{position}" for position, name in enumerate(dependencies)}
    workload.packages = []
    for name, template in zip(dependencies, templates, strict=True):
        package = template | {
            "name": new_names[name],
            "deps": [new_names[other] for other in dependencies[name]],
            "embedded_deps": [],
            "cpu_ms": build_times[name],
            "output_bytes": 1 + int(int(index[name]["Size"]) * workload.bounds["size_factor"]),
        }
        if dependent_counts[name] > MAX_NONDETERMINISTIC_DEPENDENTS:
            package |= {"nondeterminism_kind": "none", "nondeterminism_probability": 0}
        workload.packages.append(package)
    workload.get_change()["changed"] = [new_names["libc6"]]


VARIANTS: dict[str, Callable[[Workload], None]] = {
    "largest-forge": let_largest_forge,
    "largest-abstain": let_largest_abstain,
    "late-colluders": delay_collusion,
    "bootstrap": add_bootstrap,
    "dominant": add_dominant_operator,
    "overlapping": add_overlapping_releases,
    "returning": add_returning_machines,
    "both-leaders": crash_both_leaders,
    "debian": use_debian_graph,
}


def read_rows(path: Path) -> list[Row]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def write_rows(path: Path, rows: list[Row]) -> None:
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    directory = arguments.directory
    events = read_rows(directory / "events.jsonl")
    workload = Workload(
        packages=read_rows(directory / "packages.jsonl"),
        # The profiles name packages and revisions that a variant may replace.
        events=[each for each in events if each["type"] not in ("define_profiles", "install")],
        fleet=json.loads((directory / "fleet.json").read_text()),
        bounds=json.loads((directory / "bounds.json").read_text()),
    )
    VARIANTS[arguments.variant](workload)
    write_rows(directory / "packages.jsonl", workload.packages)
    write_rows(directory / "events.jsonl", workload.events)
    write_rows(directory / "fleet.json", [workload.fleet])
    metadata_keys = ("final_revision", "time_factor", "size_factor")
    write_rows(directory / "bounds.json", [{key: workload.bounds[key] for key in metadata_keys}])


if __name__ == "__main__":
    main()
