#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises B8 and C15 (exit 4 needs a release "that sources omit"), and docs/evidence.md#limits (a source has 15 s, a mirror's queue 10 s).

Trigger: a crowd keeps the mirrors' queues for assemblies at about 5 s, at which every install succeeds. The maintainer publishes 20
releases that only add another package, and every mirror serves each at once.
Expected: every install succeeds, as it does without the releases.
Seen: an install whose bundle precedes a release asks again with a timeout of 3 s, which is below the queue's delay, and exits 4.
CONTROL=1 publishes no release.
"""
# Tier: timed

from crowd_installs import *

DELAY_SECONDS = get_setting("DELAY_SECONDS", 5.0)


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    mirrors, recipes = network.list_nodes("mirror"), format_graph()
    network.publish_release(recipes, timeout_seconds=200)
    restart_on_one_core(network, mirrors)
    crowd = Crowd(network, "app")
    loads = [BundleLoad(network, name, DELAY_SECONDS) for name in mirrors]
    require(wait_until(lambda: min(load.get_recent_delay() for load in loads) > 0.75 * DELAY_SECONDS, 40), "the queues did not form")
    crowd.start_arrivals(6)
    time.sleep(6)
    lags = []
    for version in range(20):
        if not IS_CONTROL:
            open(f"{network.collection}/packages.toml", "w").write(recipes + format_synthetic_package("other", version))
            network.run_hearth("-q", "publish", network.collection, "--channel", "stable", must_succeed=True)
            start_time, log_size = time.monotonic(), struct.unpack("<Q", send_request(network.urls["log-0"] + "/v1/size")[1][-8:])[0]
            wait_until(lambda: min(map(network.get_evidence_size, mirrors)) >= log_size, 10, 0.02)
            lags.append(round(time.monotonic() - start_time, 1))
        time.sleep(2)
        log_message(f"queue delays {[load.get_recent_delay() for load in loads]} s;", crowd.describe_interval(0, time.monotonic()))
    crowd.stop_installs()
    for load in loads:
        load.is_stopped = True
    failures = [each for each in crowd.results if each.status]
    return not failures, (f"{len(failures)} of {len(crowd.results)} installs failed; all mirrors had each release within {max(lags, default=0)} s, and refused "
                          f"{sum(load.count_failures() for load in loads)} of the crowd's {sum(len(load.responses) for load in loads)} requests; "
                          + (f"exit {failures[0].status}: {failures[0].message[:400]}" if failures else ""))


run_case(check_case)
