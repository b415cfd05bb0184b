#!/usr/bin/env python3
# Promise: B3 (queries catch up within 30 s), O1, M8 (/health is 503 while a mirror lags).
# Trigger: one follower answers every GET /checkpoint with one genuine, older checkpoint, as a reverse proxy that
#   caches by path does. The other four replicas are current.
# Expected: the mirrors ask another replica, and a new release becomes installable.
# Got: within seconds every mirror has moved to that follower, and stays there. No later release or yank reaches a
#   client: `install` adds a version that was yanked 40 s earlier. Each mirror's /health is 200.
# CONTROL=1 leaves the response unchanged.
import time

from log_devnet import IS_CONTROL, require, run_case, send_request
from replica_proxy import ReplicaProxy


def check_promise(devnet):
    devnet.start_network()
    devnet.publish_package("tool", "--wait", channel="stable")
    replica = devnet.replicas[4]
    proxy = ReplicaProxy(devnet, replica)
    status, checkpoint = send_request(replica.url + "/checkpoint")
    require(status == 200, f"GET /checkpoint gave {status}")
    if not IS_CONTROL:
        proxy.routes["/checkpoint"] = lambda _: (200, checkpoint, [])
    # On an idle log, a mirror polls the next replica every second.
    time.sleep(12)
    devnet.run_hearth("yank", "tool", "1", "--channel", "stable", "-m", "vulnerable")
    publish = devnet.publish_package("fix", "--wait", "--timeout", 40, channel="stable", check=False)
    yanked, new = (devnet.run_hearth("install", name, check=False) for name in ("tool", "fix"))
    print(publish.stderr, yanked.stderr, new.stderr)
    return new.returncode == 0 and yanked.returncode != 0, (
        f"publish --wait --timeout 40 exits {publish.returncode}; install exits {new.returncode} for the new package and {yanked.returncode} "
        f"for the yanked one; the mirrors' /health is {[send_request(mirror.url + '/health')[0] for mirror in devnet.list_nodes('mirror')]}"
    )


run_case(check_promise)
