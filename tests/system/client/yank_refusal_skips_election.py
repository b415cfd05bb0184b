#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise C8 (adding a yanked version exits 3) and docs/evidence.md#what-an-answer-means ("any refusal" asks the log "for 5 s").

Trigger: the log's leader hangs, and the others elect a new one within 2 s. Meanwhile users install a yanked package.
Expected: each exits 3, as installs of a package that does not exist get their usual status.
Seen: they exit 4 after 1 s, with "it is not known whether this advisory still holds".
CONTROL=1 pauses a follower.
"""
# Tier: timed

from crowd_installs import *


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("app", 1))
    network.run_hearth("yank", "--channel", "stable", "app", 1, "-m", "It crashes.", must_succeed=True)
    crowds = [Crowd(network, "app"), Crowd(network, "absent")]
    usual_statuses = [crowd.run_install().status for crowd in crowds]
    require(usual_statuses[0] == 3 and usual_statuses[1] != 4, f"without a fault, the installs exit with {usual_statuses}")
    is_leader = lambda name: bool(re.search(rb"^hearth_\w*is_leader 1", send_request(network.urls[name] + "/metrics")[1], re.M))
    name = require(wait_until(lambda: next((each for each in network.list_nodes("log") if is_leader(each) != IS_CONTROL), None), 20), "no leader")
    os.kill(network.pids[name], signal.SIGSTOP)
    for crowd in crowds:
        crowd.results.clear()
        crowd.start_arrivals(5, 2)
    require(wait_until(lambda: all(len(crowd.results) == 10 for crowd in crowds), 60), "the installs did not end")
    require(all(each.status == usual_statuses[1] for each in crowds[1].results), "the election took over 5 s")
    failures = [each for each in crowds[0].results if each.status != 3]
    return not failures, (f"{len(failures)} of 10 installs of the yanked package did not exit 3, and all 10 of an absent package were confirmed; "
                          + (f"exit {failures[0].status} after {failures[0].duration:.1f} s: {failures[0].message[:250]}" if failures else ""))


run_case(check_case)
