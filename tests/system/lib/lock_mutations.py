"""Checks that `hearth verify` accepts a mutated lock file only if its installer takes witnessed files."""

import concurrent.futures
import copy
import random

from pypi_devnet import *

SEED = 1


def apply_mutations(files, mutations):
    """Each mutation is a path of keys into `files`, and its new value. None removes it."""
    files = copy.deepcopy(files)
    for (*keys, last_key), value in mutations:
        table = files
        for key in keys:
            table = table[key] if isinstance(table, list) else table.setdefault(key, {})
        if value is None:
            table.pop(last_key, None)
        else:
            table[last_key] = copy.deepcopy(value)
    return files


def check_mutations(devnet, files, mutations, pair_count, write_project, install_project):
    """Tries no mutation, each one, and `pair_count` random pairs.

    write_project(directory, files) returns the lock's path. install_project(directory) returns the installer's result.
    """
    generator = random.Random(SEED)
    cases = [[], *([mutation] for mutation in mutations), *(generator.sample(mutations, 2) for _ in range(pair_count))]

    def run_mutations(index):
        directory = devnet.work_directory / f"case-{index}"
        result = devnet.run_hearth("verify", write_project(directory, apply_mutations(files, cases[index])), check=False)
        require(result.returncode in (0, 2, 3), f"hearth verify: {format_output(result)}")
        if result.returncode != 0:
            return "refused"
        if install_project(directory).returncode != 0:
            return "uninstallable"
        search = run_program(directory, "grep", "-R", "--include=index.js", "--include=library.py", "witnessed", ".", check=False)
        return "unwitnessed" if "unwitnessed" in search.stdout else "witnessed" if search.stdout else "omitted"

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        outcomes = list(executor.map(run_mutations, range(len(cases))))
    require(outcomes[0] == "witnessed", f"the unchanged lock is {outcomes[0]}")
    failures = [case for case, outcome in zip(cases, outcomes) if outcome == "unwitnessed"]
    counts = {outcome: outcomes.count(outcome) for outcome in sorted(set(outcomes))}
    return not failures, f"{counts}; verified, but installed with other code: {failures[:5]}"
