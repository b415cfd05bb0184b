#!/usr/bin/env python3
# Promise: O6, L5; docs/recovery.md#forks.
# Trigger: founders 2 and 3 are replaced by replicas 4 and 5. In an outage, all founders are redeployed with their markers, and log
#   an amendment. Then replicas 4 and 5 start.
# Expected: no founder serves, and a majority of them stops as forked. The last one passes no read barrier, which that mark needs.
# Got: founders 2 and 3 are a majority of the fork, and continue it.
# CONTROL=1 adds replicas 4 and 5 without removing a founder.
import log_replicas as log
from log_recovery import acknowledges_append, add_publisher_key, redeploy_founders, replace_replica


def check_promise(devnet):
    replicas = list(log.start_grown_log(devnet, 5 if log.IS_CONTROL else 3))
    founders, publisher = replicas[:3], log.Publisher(devnet)
    added = replicas[3:] or [replace_replica(devnet, founder) for founder in founders[1:]]
    log.stop_replicas(founders + added)
    redeploy_founders(founders)
    devnet.wait_for_health(founders)
    add_publisher_key(devnet)
    log.start_replicas(added)

    def list_forked_ids():
        return [each.replica_id for each in founders if (each.data_directory / "forked").exists() and not each.is_running()]

    def list_healthy_ids():
        return [each.replica_id for each in founders if each.is_healthy()]

    has_stopped = log.wait_until(lambda: len(list_forked_ids()) >= 2 and not list_healthy_ids(), 30)

    def answers_read():
        return list_healthy_ids() or any(log.send_request(each.url + "/v1/size")[0] == 200 for each in founders)

    has_served = bool(log.wait_until(answers_read, 10) or acknowledges_append(founders, publisher, "fork", 5))
    return bool(has_stopped) and not has_served, f"founders that stopped as forked: {list_forked_ids()}; a founder still serves: {has_served}"


log.run_case(check_promise)
