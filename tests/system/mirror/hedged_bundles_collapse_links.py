#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises B8 and M17 (docs/blobs.md: "An overloaded mirror costs time, but wastes few bytes").

Trigger: installs arrive at a fixed rate whose bundles (1.5 MB each) need 60% of three mirrors' links. The mirrors pause once, for 10 s.
Expected: the backlog drains, as it would within 20 s at that load. From 70 to 100 s after the pause no install fails, and most finish.
Seen: it never drains. A client that gets under 256 KiB/s asks every mirror for the same bundle, and no mirror refuses one on a full link,
so the load triples and stays above the capacity.
CONTROL=1 omits the pause.
"""
# Tier: timed

from crowd_installs import *

LINK_BYTES_PER_SECOND, UTILIZATION = get_setting("LINK_BYTES_PER_SECOND", 2_000_000), get_setting("UTILIZATION", 0.6)
PAUSE_SECONDS, WATCHED_SECONDS = get_setting("PAUSE_SECONDS", 10), get_setting("WATCHED_SECONDS", 100)


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    mirrors = network.list_nodes("mirror")
    network.publish_release(format_graph(), timeout_seconds=200)
    status, bundle = send_request(network.urls[mirrors[0]] + "/v1/bundle", encode_bundle_request(), timeout_seconds=20)
    require(status == 200 and len(bundle) > 1_000_000, f"POST /v1/bundle gave status {status} and {bundle[:200]}")
    crowd = Crowd(network, "app")
    limit_links([get_port(network, name) for name in mirrors], LINK_BYTES_PER_SECOND)
    capacity = len(mirrors) * LINK_BYTES_PER_SECOND
    rate = UTILIZATION * capacity / (len(bundle) * 1514 / 1448)
    log_message(f"a bundle has {len(bundle)} bytes; {rate:.2f} installs a second")
    crowd.start_arrivals(rate)
    time.sleep(10)
    log_message("before the pause:", crowd.describe_interval(0, time.monotonic()))
    for signal_number in () if IS_CONTROL else (signal.SIGSTOP, signal.SIGCONT):
        for name in mirrors:
            os.kill(network.pids[name], signal_number)
        time.sleep(PAUSE_SECONDS * (signal_number == signal.SIGSTOP))
    samples = [(time.monotonic(), read_sent_bytes())]
    for _ in range(WATCHED_SECONDS // 10):
        time.sleep(10)
        samples.append((time.monotonic(), read_sent_bytes()))
        (start_time, start_bytes), (end_time, end_bytes) = samples[-2:]
        log_message(f"links at {(end_bytes - start_bytes) / (end_time - start_time) / capacity:.0%};", crowd.describe_interval(start_time, end_time))
    (start_time, start_bytes), (end_time, end_bytes) = samples[-4], samples[-1]
    results, running_count = crowd.list_finished(start_time, end_time), len(crowd.processes)
    crowd.stop_installs()
    failures = [each for each in results if each.status]
    success_count, offered_count = len(results) - len(failures), rate * (end_time - start_time)
    return not failures and success_count >= 0.8 * offered_count, (
        f"in the last 30 s, {offered_count:.0f} installs started, {success_count} succeeded and {len(failures)} failed; {running_count} are running; "
        f"the links sent {(end_bytes - start_bytes) / 1e6:.0f} MB for {success_count * len(bundle) / 1e6:.0f} MB of used bundles; "
        f"health {[network.get_health(name)[0] for name in mirrors]}; {failures[-1].message[:250] if failures else ''}")


run_case(check_case)
