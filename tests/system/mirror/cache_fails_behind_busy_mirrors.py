#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises M11 (a cache can be a client's only source) and B8, and docs/evidence.md#limits (a source has 15 s, a mirror's queue 10 s).

Trigger: a crowd keeps the mirrors' queues for assemblies at about 7 s, at which they answer every request.
Expected: installs through a cache succeed, as those from the mirrors do.
Seen: most exit 4, while the cache's /health is 200. It abandons each upstream request after 5 s, before that reaches the head of a queue.
CONTROL=1 has queues of 2 s.
"""
# Tier: timed

from crowd_installs import *

DELAY_SECONDS = 2 if IS_CONTROL else 7


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    mirrors = network.list_nodes("mirror")
    network.publish_release(format_graph(), timeout_seconds=200)
    restart_on_one_core(network, mirrors)
    cache = network.add_node("cache", 9200, trust_file=network.trust_file)
    network.wait_for_health([cache])
    # Different package lists, so that the cache's clients cannot get a response that a mirror has cached for the direct ones.
    direct_crowd, cache_crowd = Crowd(network, "app", "library-1"), Crowd(network, "app", "--no-mirrors", "--source", network.urls[cache])
    loads = [BundleLoad(network, name, DELAY_SECONDS) for name in mirrors]
    require(wait_until(lambda: min(load.get_recent_delay() for load in loads) > 0.85 * DELAY_SECONDS, 60), "the queues did not form")
    for crowd in direct_crowd, cache_crowd:
        crowd.start_arrivals(0.5, 20)
    delays = []
    while len(direct_crowd.results) + len(cache_crowd.results) < 20 and len(delays) < 30:
        time.sleep(3)
        delays.append(min(load.get_recent_delay() for load in loads))
    for load in loads:
        load.is_stopped = True
    direct_statuses, cache_statuses = ([each.status for each in crowd.results] for crowd in (direct_crowd, cache_crowd))
    require(direct_statuses == [0] * 10, f"installs from the mirrors exited with {direct_statuses}")
    return cache_statuses == [0] * 10, (f"with shortest queues of {min(delays)} to {max(delays)} s, 10 of 10 installs from the mirrors succeeded, and those through the cache exited with "
                                        f"{cache_statuses}; its /health is {network.get_health(cache)[0]}; {max(each.message for each in cache_crowd.results)[:250]}")


run_case(check_case)
