#!/usr/bin/env python3
# CI: required
# Promise: U3 (`--wait` exits with status 3 once the rest of a release has been unbuildable for 60 s).
# Trigger: the round trip to the scheduler takes 250 ms, as between continents. A recipe declares more memory than any machine has.
# Expected: `publish --wait` exits with status 3 after about 60 s. `hearth status` shows the package as `unbuildable` at once.
# Got: each poll of the planner is cancelled after 200 ms, so the command waits until --timeout, and without that option for ever.
# CONTROL=1 has a round trip of 20 ms.
import asyncio, os, time
from delay_proxy import LOOP, copy_delayed
from harness import require
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until

ROUND_TRIP_SECONDS = 0.02 if IS_CONTROL else float(os.environ.get("ROUND_TRIP_SECONDS", 0.25))


def move_behind_delay_proxy(node):
    """Restarts `node` on another port, and relays its port in the charter to that one."""
    target_port, config_path = node.port + 50, node.directory / "config.toml"

    async def relay_connection(client_reader, client_writer):
        try:
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", target_port)
        except OSError:
            return client_writer.close()
        await asyncio.gather(*(copy_delayed(*each, ROUND_TRIP_SECONDS / 2) for each in ((client_reader, server_writer), (server_reader, client_writer))))

    node.stop_process()
    config_path.write_text(config_path.read_text().replace(f":{node.port}", f":{target_port}"))
    node.start_process()
    asyncio.run_coroutine_threadsafe(asyncio.start_server(relay_connection, "127.0.0.1", node.port), LOOP).result()


def check_wait(cluster):
    (scheduler,) = cluster.get_nodes("scheduler")
    move_behind_delay_proxy(scheduler)
    require(wait_until(scheduler.is_healthy, 60), "the scheduler is unhealthy")
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    start = time.time()
    status = publish_packages(cluster, format_synthetic_package("large", 1, 'resources = { memory = "900 TiB" }'), "--wait", "--timeout", 110)[0]
    duration = time.time() - start
    package = require_status_zero(cluster.run_command("status", "large", "--channel", "stable"))["package"]
    require(package["status"] == "unbuildable", f"the package is {package['status']}, expected unbuildable")
    return status == 3, f"publish --wait exits {status} after {duration:.0f} s; `status` shows the package as unbuildable"


run_case(check_wait, operator_count=3, scheduler_count=1, mirror_count=3, has_firewall=False)
