#!/usr/bin/env python3
"""Runs system and interop tests, one tier after the other. Exits 1 if a script has an unexpected exit status.

The scripts use `hearth` and `hearth-bench` from PATH. tests/system/README.md describes what they can declare.
"""

import argparse
import itertools
import os
import shutil
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True

from execution import Result, run_script, schedule_scripts
from scripts import TESTS_DIRECTORY, TIERS, Script, load_scripts, read_costs, write_costs

ALL_DIRECTORIES = [TESTS_DIRECTORY / "system", TESTS_DIRECTORY / "interop"]


def parse_arguments() -> argparse.Namespace:
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument(
        "paths", type=Path, nargs="*", default=ALL_DIRECTORIES, help="scripts or directories (default: all)"
    )
    parser.add_argument("--ci", action="store_true", help="run only the required scripts and those of open bugs")
    parser.add_argument("--tier", choices=TIERS, help="run only this tier")
    parser.add_argument(
        "--cores", type=int, default=core_count, help="the cores that the running scripts may need together"
    )
    parser.add_argument(
        "--jobs", type=int, default=os.environ.get("JOBS", core_count), help="the most scripts at once ($JOBS)"
    )
    parser.add_argument("--repeat", type=int, default=1, help="run each script this many times; every run must pass")
    parser.add_argument("--record", action="store_true", help="write the measured times to tests/runner/costs.tsv")
    parser.add_argument(
        "--list", action="store_true", help="print each script's tier, cores and seconds, and run nothing"
    )
    return parser.parse_intermixed_args()


def describe_result(result: Result) -> str:
    expectation = (
        "" if result.is_expected else f", EXPECTED {' or '.join(map(str, sorted(result.script.expected_statuses)))}"
    )
    times = f"{result.cost.wall_seconds:.0f} s ({result.cost.cpu_seconds:.0f} s of CPU)"
    return f"{result.script.name}: exit {result.status} in {times}{expectation}: {result.read_log_tail(1)[:200]}"


def run_tier(tier: str, scripts: list[Script], arguments: argparse.Namespace) -> list[Result]:
    run_numbers = {script.name: itertools.count(1) for script in scripts}

    def run_with_log(script: Script) -> Result:
        suffix = f".{next(run_numbers[script.name])}" if arguments.repeat > 1 else ""
        return run_script(script, arguments.log_directory / f"{script.name.replace('/', '-')}{suffix}.log")

    start_time = time.monotonic()
    results = []
    for result in schedule_scripts(scripts * arguments.repeat, run_with_log, arguments.cores, arguments.jobs):
        print(describe_result(result), flush=True)
        results.append(result)
    expected_count = sum(result.is_expected for result in results)
    print(
        f"tier {tier}: {expected_count} of {len(results)} as expected, in {time.monotonic() - start_time:.0f} s",
        flush=True,
    )
    return results


def record_costs(results: list[Result]) -> None:
    costs = read_costs() | {result.script.name: result.cost for result in results if result.is_expected}
    write_costs({script.name: costs[script.name] for script in load_scripts(ALL_DIRECTORIES) if script.name in costs})


def main() -> int:
    arguments = parse_arguments()
    try:
        scripts = load_scripts(arguments.paths)
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")
    scripts = [
        script
        for script in scripts
        if (script.runs_in_ci or not arguments.ci) and arguments.tier in (None, script.tier)
    ]
    if not scripts:
        sys.exit("error: the arguments select no script")
    if arguments.list:
        for script in scripts:
            print(script.name, script.tier, script.core_count, round(script.cost.wall_seconds), sep="\t")
        return 0

    for variable, program in (("HEARTH", "hearth"), ("HEARTH_BENCH", "hearth-bench")):
        os.environ.setdefault(variable, shutil.which(program) or program)
    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    results = []
    for tier in TIERS:
        if tier_scripts := [script for script in scripts if script.tier == tier]:
            results += run_tier(tier, tier_scripts, arguments)
    if arguments.record:
        record_costs(results)

    failures = [result for result in results if not result.is_expected]
    for result in failures:
        print(f"==> {result.log_path} <==\n{result.read_log_tail(40)}", file=sys.stderr)
    for result in failures:
        print(f"FAILED {describe_result(result)}", file=sys.stderr)
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
