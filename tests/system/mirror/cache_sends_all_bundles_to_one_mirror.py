#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises B8 and M11 (a cache can be a client's only source).

Trigger: no fault. Equal installs arrive at a cache at a fixed rate, whose bundles (1.5 MB each) need 55% of three mirrors' links.
Expected: the installs keep up with their arrivals, as they do without the cache.
Seen: the cache fetches every copy of the equal bundle, and all from one mirror, whose link is full while the other two are idle.
CONTROL=1 installs from the mirrors.
"""
# Tier: timed

from crowd_installs import *

LINK_BYTES_PER_SECOND, UTILIZATION = 2_000_000, 0.55


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    mirrors = network.list_nodes("mirror")
    network.publish_release(format_graph(), timeout_seconds=200)
    bundle = send_request(network.urls[mirrors[0]] + "/v1/bundle", encode_bundle_request(), timeout_seconds=20)[1]
    limit_links([get_port(network, name) for name in mirrors], LINK_BYTES_PER_SECOND)
    cache = network.add_node("cache", 9200, trust_file=network.trust_file)
    network.wait_for_health([cache])
    crowd = Crowd(network, "app", *(() if IS_CONTROL else ("--no-mirrors", "--source", network.urls[cache])))
    rate = UTILIZATION * len(mirrors) * LINK_BYTES_PER_SECOND / (len(bundle) * 1514 / 1448)
    crowd.start_arrivals(rate)
    for _ in range(6):
        time.sleep(10)
        log_message(crowd.describe_interval(time.monotonic() - 10, time.monotonic()))
    results, running_count = crowd.list_finished(time.monotonic() - 30, time.monotonic()), len(crowd.processes)
    text = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True, check=True).stdout
    crowd.stop_installs()
    durations = [each.duration for each in results if each.status == 0]
    return len(durations) > 0.8 * 30 * rate, (
        f"in the last 30 s, {30 * rate:.0f} installs started and {len(durations)} succeeded, after up to {max(durations, default=0):.0f} s; {running_count} are running; "
        f"the mirrors sent {[round(int(count) / 1e6, 1) for count in re.findall('Sent ([0-9]+) bytes', text)]} MB")


run_case(check_case)
