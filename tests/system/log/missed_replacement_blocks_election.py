#!/usr/bin/env python3
# CI: required
# Promise: O1 ("Five replicas survive two failures"), B3 (queries catch up within 30 s after a partition heals), O8.
# Trigger: two followers are cut off while a third replica is replaced. The two other founders then fail, and the partition heals.
#   No disk is lost, and no surviving replica restarts. Too few voters could know of that replacement, so the leader must refuse it.
#   With FAULT=one_follower, one follower is cut off while two replicas are replaced and retired.
# Expected: the survivors are a connected majority of the voters, so they elect a leader.
# Got: there is no leader until a failed founder returns. Only a new replica has the newest log, and a follower that
#   missed the amendment answers its requests with 403 "not a member".
# CONTROL=1 heals the partition before the two founders fail.
import os
import time

from log_devnet import IS_CONTROL, run_case, wait_until
from log_replicas import cut_off_replicas, reconnect_replicas
from replica_proxy import wait_for_voters


def check_promise(devnet):
    devnet.start_network()
    leader = devnet.find_leader()
    other_founder, *followers = (replica for replica in devnet.replicas if replica is not leader)
    lagging_count = 1 if os.environ.get("FAULT") == "one_follower" else 2
    lagging = followers[:lagging_count]
    cut_off_replicas(lagging)
    for old in followers[lagging_count:]:
        new, keys = devnet.create_replica()
        new.start_process()
        result = devnet.submit_offered_replacement(old, new, keys, check=lagging_count == 1)
        if lagging_count == 1:
            wait_for_voters(devnet, [replica for replica in devnet.replicas if replica not in lagging])
            old.stop_process()
        elif "is unsafe while replicas" not in result.stderr:
            return False, f"only two remaining voters can know of the replacement, and its submission exits {result.returncode}: {result.stderr}"
    devnet.publish_package("before", "--wait")
    if IS_CONTROL:
        reconnect_replicas(lagging)
        devnet.wait_for_voters()
    for founder in (leader, other_founder):
        founder.stop_process()
    time.sleep(1)
    if not IS_CONTROL:
        reconnect_replicas(lagging)
    survivors = [replica for replica in devnet.replicas if replica.is_running()]
    has_leader = wait_until(lambda: any(each.get_status().get("role") == "leader" for each in survivors), 45)
    publish = devnet.publish_package("after", check=False)
    statuses = [(each.replica_id, each.get_status().get("voter_ids"), each.get_status().get("waiting_for")) for each in survivors]
    return bool(has_leader) and publish.returncode == 0, f"publish exits {publish.returncode}; id, voter_ids and waiting_for of the survivors: {statuses}"


run_case(check_promise)
