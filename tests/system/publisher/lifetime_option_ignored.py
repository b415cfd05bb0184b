#!/usr/bin/env python3
# CI: required
# Promise U10: a release "is stale after `--lifetime-days`".
# Trigger: plain use. The same packages are published again with `--lifetime-days 55`, after the default of 30.
# Expected: 40 days later, the release is not stale.
# Got: `publish` prints "Unchanged" and exits 0 without applying the option, and clients warn of a stale release.
# CONTROL=1 passes `--lifetime-days 90`.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", 1))
    published = network.publish_release(format_synthetic_package("tool", 1), "--lifetime-days", 90 if IS_CONTROL else 55)
    result = subprocess.run(["faketime", "-f", "+40d", "hearth", "install", "tool"], capture_output=True, text=True, timeout=60,
                            env={**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
    return not re.search("stale|expired", result.stderr), f"publish: {format_output(published)}; install after 40 days: {format_output(result)}"


run_case(check_case)
