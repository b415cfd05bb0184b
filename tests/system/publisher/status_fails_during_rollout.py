#!/usr/bin/env python3
# Promise: O1, C1.
# Trigger: two of five replicas are down during a rollout of 60,000 packages, and twelve clients repeat `status`.
# Expected: every `status` exits 0.
# Got: some exit 4 with "no majority of the replicas agrees with it". The rate grows with the time that a report takes.
# CONTROL=1 stops no replica.
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import log_replicas as log


def check_promise(devnet):
    devnet.start_network("--operators", 3, "--slots", 1)
    collection, generator = devnet.work_directory / "collection", random.Random(1)
    collection.mkdir()
    for file_index in range(60):
        recipes = []
        for index in range(file_index * 1000, (file_index + 1) * 1000):
            names = [f"p{each}" for each in generator.sample(range(index - 400, index - 100), 3)] if index >= 400 else []
            dependencies = f"build_dependencies = {json.dumps(names)}\n"
            recipes.append(f'[[package]]\nname = "p{index}"\nversion = "1"\n{dependencies}synthetic = {{ cpu_ms = 0, output_bytes = 100 }}\n')
        (collection / f"{file_index}.toml").write_text("".join(recipes))
    leader = devnet.find_leader()
    followers = [each for each in devnet.replicas if each is not leader]
    devnet.run_hearth("publish", collection, "--channel", "staging")
    if not log.IS_CONTROL:
        log.stop_replicas(followers[:2])

    def run_client(_):
        results, deadline = [], time.monotonic() + 90
        while time.monotonic() < deadline:
            time.sleep(generator.uniform(0, 3))
            results.append(devnet.run_hearth("status", "--channel", "staging", check=False))
        return results

    with ThreadPoolExecutor(12) as executor:
        results = [result for each in executor.map(run_client, range(12)) for result in each]
    errors = [result.stderr.splitlines()[0] for result in results if result.returncode]
    return not errors, f"{len(errors)} of {len(results)} commands failed: {sorted(set(errors))[:3]}"


log.run_case(check_promise)
