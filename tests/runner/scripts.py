"""Finds the test scripts, and reads what each one declares."""

import os
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parent.parent
COSTS_PATH = TESTS_DIRECTORY / "runner/costs.tsv"
OPEN_BUGS_PATH = TESTS_DIRECTORY / "system/open.tsv"
# The tiers in the order in which they run, with the fewest cores that a script of each gets.
TIERS = {"system": 1, "timed": 4}
# A script's bursts, such as the start of a network, exceed its mean use of the CPU (journal/test-tiers.md).
HEADROOM_FACTOR = 1.5


@dataclass(frozen=True)
class Cost:
    wall_seconds: float
    cpu_seconds: float


DEFAULT_COST = Cost(wall_seconds=60, cpu_seconds=60)


@dataclass(frozen=True)
class Script:
    name: str
    path: Path
    tier: str
    core_count: float
    cost: Cost
    needs: frozenset[str]
    runs_in_ci: bool
    expected_statuses: frozenset[int]


def read_costs() -> dict[str, Cost]:
    rows = (line.split("\t") for line in COSTS_PATH.read_text().splitlines()[1:])
    return {name: Cost(float(wall_seconds), float(cpu_seconds)) for name, wall_seconds, cpu_seconds in rows}


def write_costs(costs: dict[str, Cost]) -> None:
    rows = (f"{name}\t{cost.wall_seconds:.0f}\t{cost.cpu_seconds:.0f}\n" for name, cost in sorted(costs.items()))
    COSTS_PATH.write_text("name\twall_seconds\tcpu_seconds\n" + "".join(rows))


def read_open_names() -> set[str]:
    return {name for row in OPEN_BUGS_PATH.read_text().splitlines() for name in row.split("\t")[2].split()} - {"-"}


def get_script_name(path: Path) -> str:
    return f"{path.parent.name}/{path.stem}"


def find_script_paths(paths: Iterable[Path]) -> Iterator[Path]:
    """Yields each file of `paths`, and the scripts in each directory of `paths` and in its areas."""
    for path in paths:
        candidates = [path] if not path.is_dir() else [*path.glob("*"), *path.glob("*/*")]
        for candidate in sorted(candidates):
            is_script = candidate.suffix in (".sh", ".py") and candidate.parent.name not in ("lib", "in_toto")
            if is_script or candidate == path:
                yield candidate.resolve(strict=True)


def parse_script(path: Path, text: str, cost: Cost, is_open: bool) -> Script:
    """Raises ValueError for a declaration that the runner does not know."""

    def list_values(key: str, pattern: str) -> list[str]:
        values = [value.strip() for value in re.findall(rf"^# {key}: ([^,\n]*)", text, re.MULTILINE)]
        for value in values:
            if not re.fullmatch(pattern, value):
                raise ValueError(f"{path}: `# {key}: {value}` does not match `{pattern}`")
        return values

    is_interop = path.parent.name == "interop"
    ci_modes = list_values("CI", "required|skipped")
    if len(ci_modes) > 1:
        raise ValueError(f"{path}: `# CI:` is declared {len(ci_modes)} times")
    is_required = "required" in ci_modes or is_interop
    needs = set(list_values("Needs", "disk|host network|two CPUs")) | ({"disk"} if is_interop else set())
    tier = next(iter(list_values("Tier", "|".join(TIERS))), "system")
    is_intermittent = bool(list_values("Open bug", "intermittent"))
    needs_released_binary = bool(re.search(r"HEARTH_[0-9A-F]{7,8}\b", text))
    measured_core_count = round(HEADROOM_FACTOR * cost.cpu_seconds / max(cost.wall_seconds, 1), 1)

    expected_statuses = {0}
    if is_open and not is_required and not os.environ.get("CONTROL"):
        expected_statuses = {0, 1} if is_intermittent else {1}

    return Script(
        name=get_script_name(path),
        path=path,
        tier=tier,
        core_count=max([TIERS[tier], measured_core_count, *map(int, list_values("Cores", "[0-9]+"))]),
        cost=cost,
        needs=frozenset(needs),
        runs_in_ci=is_required or (is_open and not ("skipped" in ci_modes or needs_released_binary or is_intermittent)),
        expected_statuses=frozenset(expected_statuses),
    )


def load_scripts(paths: Iterable[Path]) -> list[Script]:
    costs, open_names = read_costs(), read_open_names()
    scripts = []
    for path in find_script_paths(paths):
        name = get_script_name(path)
        if not os.access(path, os.X_OK):
            raise ValueError(f"{path} is not executable")
        scripts.append(parse_script(path, path.read_text(), costs.get(name, DEFAULT_COST), name in open_names))
    return scripts
