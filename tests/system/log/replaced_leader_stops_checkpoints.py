#!/usr/bin/env python3
# Promise: O1 ("Five replicas survive two failures"), L8, B3 (queries catch up within 30 s), O8.
# Trigger: `hearth replica replace` names the replica that currently leads, and its successor has not joined yet
#   (not started, unreachable, or still copying the log and the blobs). All five old replicas keep running.
# Expected: four of the new charter's five replicas are up, so checkpoints continue and a new package installs.
# Got: the replaced replica stays the leader and creates no checkpoint. Every replica answers GET /checkpoint and
#   GET /v1/actions/ID with 503 until the successor joins, while /health is 200. Clients cannot append either, because
#   the followers name a leader that the charter does not list.
# CONTROL=1 replaces a follower instead.
from log_devnet import IS_CONTROL, run_case, send_request, wait_until


def check_promise(devnet):
    devnet.start_network()
    leader = devnet.find_leader()
    old = next(replica for replica in devnet.replicas if replica is not leader) if IS_CONTROL else leader
    remaining = [replica for replica in devnet.replicas if replica is not old]
    devnet.submit_replacement(old, *devnet.create_replica())
    has_checkpoint = wait_until(lambda: send_request(remaining[0].url + "/checkpoint")[0] == 200, 35)
    publish = devnet.publish_package("after", "--wait", "--timeout", 40, channel="stable", check=False)
    install = devnet.run_hearth("install", "after", check=False)
    print(publish.stderr, install.stderr)
    status = remaining[0].get_status()
    return bool(has_checkpoint) and install.returncode == 0, (
        f"GET /checkpoint gives {[send_request(replica.url + '/checkpoint')[0] for replica in remaining]}, "
        f"/health {[send_request(replica.url + '/health')[0] for replica in remaining]}, "
        f"publish exits {publish.returncode}, install exits {install.returncode}; "
        f"replaced id {old.replica_id}, leader_id {status['leader_id']}, log_size {status['log_size']}, checkpoint_size {status['checkpoint_size']}"
    )


run_case(check_promise)
