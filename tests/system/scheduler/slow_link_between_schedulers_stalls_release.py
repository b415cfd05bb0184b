#!/usr/bin/env python3
# CI: required
# Promises: S6 ("Lost or reordered messages cost only time"), B4, B6 ("scheduling must not stall").
# Trigger: the link between two schedulers carries RATE_BITS per second (2 Mbit/s). Every other link is fast. A release has 60 instant
#   packages with scripts of 40 kB, so all its orders cross that link in 10 s.
# Expected: the release is installable within 100 s.
# Got: the orders form one batch. The planner ends the session 2 s into its transfer, and sends the same batch in each new session.
#   Both nodes stay healthy, so no builder moves to the planner.
# CONTROL=1 does not limit the rate.
import asyncio, contextlib, os, struct, threading, time
from harness import require
from partitioned_cluster import IS_CONTROL, publish_packages, require_status_zero, run_case, send_request, wait_until, write_root_package

RATE_BITS = int(os.environ.get("RATE_BITS", 2_000_000))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 100))
PACKAGE_COUNT, SCRIPT_BYTES, CHUNK_BYTES = int(os.environ.get("PACKAGE_COUNT", 60)), 40_000, 4096
LOOP = asyncio.new_event_loop()
threading.Thread(target=LOOP.run_forever, daemon=True).start()


def start_slow_proxy(listen_port, target_port):
    """Each direction carries RATE_BITS per second, which the connections share equally."""
    free_times = [0.0, 0.0]

    async def copy_bytes(reader, writer, direction):
        with contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                if not IS_CONTROL:
                    free_times[direction] = max(free_times[direction], time.monotonic() - 0.05) + 8 * len(chunk) / RATE_BITS
                    await asyncio.sleep(free_times[direction] - time.monotonic())
                writer.write(chunk)
                await writer.drain()
        writer.close()

    async def relay_connection(client_reader, client_writer):
        try:
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", target_port)
        except OSError:
            return client_writer.close()
        await asyncio.gather(copy_bytes(client_reader, server_writer, 0), copy_bytes(server_reader, client_writer, 1))

    asyncio.run_coroutine_threadsafe(asyncio.start_server(relay_connection, "127.0.0.1", listen_port), LOOP).result()


def count_machines(node):
    """Returns the number of machines that poll `node` now."""
    status, body, _ = send_request(node.port, "/v1/capacities")
    return struct.unpack_from("<I", body)[0] if status == 200 else 0


def check_slow_link(cluster):
    schedulers = cluster.get_nodes("scheduler")
    for node, peer in zip(schedulers, reversed(schedulers)):
        start_slow_proxy(peer.port + 50, peer.port)
        node.stop_process()
        node.prepend_config(f'url_overrides = {{ "http://127.0.0.1:{peer.port}" = "http://127.0.0.1:{peer.port + 50}" }}')
        node.start_process()
    require(wait_until(lambda: all(node.is_healthy() for node in schedulers), 60), "a scheduler is unhealthy")
    write_root_package(cluster.directory / "collection", ("sh",))
    require_status_zero(publish_packages(cluster, "", "--wait", "--timeout", 60))
    planner = cluster.find_planner()
    (standby,) = [node for node in schedulers if node is not planner]
    require(wait_until(lambda: count_machines(standby) > 0, 30), "no builder polls the standby")
    text = "".join(f'[[package]]\nname = "package-{index}"\nversion = "1"\n'
                   f'command = {{ root = "root", script = "echo {index} >$out/file # {os.urandom(SCRIPT_BYTES // 2).hex()}" }}\n' for index in range(PACKAGE_COUNT))
    start = time.time()
    status = publish_packages(cluster, text, "--wait", "--timeout", TIMEOUT_SECONDS, timeout=TIMEOUT_SECONDS + 60)[0]
    duration = time.time() - start
    progress = require_status_zero(cluster.run_command("status", "--channel", "stable"))["progress"]
    session_count = (standby.directory / "node.log").read_text().count("the session with the planner")
    health = [send_request(node.port, "/health")[0] for node in (planner, standby)]
    return status == 0, (f"publish --wait exits {status} after {duration:.0f} s; {progress['installable_count'] - 1} of {PACKAGE_COUNT} packages are installable; "
                         f"{session_count} sessions ended; /health of the schedulers: {health}")


run_case(check_slow_link, operator_count=3, scheduler_count=2, mirror_count=3, slot_count=16, has_firewall=False)
