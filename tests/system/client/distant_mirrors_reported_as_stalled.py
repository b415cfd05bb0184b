#!/usr/bin/env python3
# Promise: M3 (only a silent source counts as stalled).
# Trigger: two of three healthy mirrors are 80 ms away. New clients install 300 outputs.
# Expected: neither a warning nor the JSON report names a failure of a mirror.
# CONTROL=1 adds no latency.
import json
import subprocess
import time

from delay_proxy import start_delay_proxy
from log_devnet import IS_CONTROL, run_case


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    collection, names = devnet.work_directory / "collection", [f"library-{index}" for index in range(300)]
    collection.mkdir()
    recipe = '[[package]]\nname = "{}"\nversion = "1"\nruntime_dependencies = {}\nsynthetic = {{ cpu_ms = 0, output_bytes = {} }}\n'
    recipes = [recipe.format(name, [], 3000000 if index % 20 == 0 else 20000) for index, name in enumerate(names)]
    (collection / "packages.toml").write_text("".join(recipes) + recipe.format("application", names, 100))
    devnet.run_hearth("publish", collection, "--channel", "stable", "--wait")
    time.sleep(3)
    near_mirror, *distant_mirrors = devnet.list_nodes("mirror")
    urls = [near_mirror.url, *(start_delay_proxy(devnet, each, 0 if IS_CONTROL else 0.08) for each in distant_mirrors)]
    failures = []
    for index in range(6):
        home = ("--home", devnet.work_directory / f"home-{index}")
        urls.append(urls.pop(0))
        options = ("--channel", "stable", "--no-mirrors", *(f"--source={url}" for url in urls))
        devnet.run_hearth(*home, "init", "--trust-file", devnet.directory / "trust.toml", *options)
        result = subprocess.run(["hearth", *home, "--json", "install", "application"], capture_output=True, text=True, check=True)
        sources = json.loads(result.stdout)["sources"]
        print(sources)
        failures += [each["failure"] for each in sources if each["failure"]]
        failures += [line for line in result.stderr.splitlines() if "warning" in line.lower()]
    return not failures, f"reported failures: {failures}"


run_case(check_promise)
