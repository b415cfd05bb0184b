#!/usr/bin/env python3
# CI: required
# Promise: U10 (a release is stale after --lifetime-days; docs/maintainers.md: "publish again before that").
# Trigger: plain use. Before a long absence, a maintainer publishes the unchanged collection with --lifetime-days 55.
# Expected: the release lasts 55 days, or the command fails.
# Got: it exits 0 without a warning, and the release still expires after 30 days.
# CONTROL=1 passes --lifetime-days 65.
import json
import time

from power_devnet import IS_CONTROL, run_case

LIFETIME_DAYS = 65 if IS_CONTROL else 55


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    devnet.publish_package("tool", channel="stable")
    result = devnet.publish_collection("--lifetime-days", LIFETIME_DAYS, check=False)
    if result.returncode != 0:
        return True, f"publish exits {result.returncode}: {result.stderr}"
    release = json.loads(devnet.publish_collection("--json", "--lifetime-days", LIFETIME_DAYS).stdout)["release"]
    remaining_days = round((release["expires_at"] - time.time()) / 86400)
    return remaining_days == LIFETIME_DAYS, f"--lifetime-days {LIFETIME_DAYS} printed {result.stdout!r}; the release expires in {remaining_days} days"


run_case(check_promise)
