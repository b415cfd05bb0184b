#!/usr/bin/env python3
# CI: skipped, it is an open bug
"""Promise: O1 and O32 (every listener has `/health`, `/metrics` and `/v1/version`; `is_healthy` follows `/health`).

Trigger: a new replica runs while its amendment is being signed, as docs/recovery.md#replacing-a-replica prescribes.
Expected: `/metrics` and `/v1/version` answer 200, and the metrics have `hearth_log_is_healthy`.
CONTROL=1 submits the amendment first.
"""

from operator_network import IS_CONTROL, Network, exit_with, fetch_url, wait_until

network = Network(mirror_count=1, operator_count=0)
if IS_CONTROL:
    network.replace_replica(3, 4)
else:
    network.create_node("log-4")
    network.start_nodes("log-4", wait=False)
    if not wait_until(lambda: b"waiting for an amendment" in network.fetch_health("log-4")[1]):
        raise RuntimeError(f"replica 4 does not wait for its amendment: {network.fetch_health('log-4')}")
metrics_status, metrics = fetch_url(f"{network.get_url('log-4')}/metrics")
version_status, _ = fetch_url(f"{network.get_url('log-4')}/v1/version")
is_served = metrics_status == version_status == 200 and b"hearth_log_is_healthy" in metrics
exit_with(int(not is_served), f"/metrics answers {metrics_status}, and /v1/version answers {version_status}")
