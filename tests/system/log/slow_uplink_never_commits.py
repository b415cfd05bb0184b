#!/usr/bin/env python3
# Promise: L9 (overload "delays only its own kind of request"), B4, O1 (/health). No document requires a link rate.
# Trigger: each replica's uplink to its peers carries 8 Mbit/s. `hearth publish` appends 12,000 packages, 3.5 MB,
#   which needs 14 s at that rate.
# Expected: the release commits, and so do later appends.
# Got: a batch of 2 MiB needs 8 s to reach four followers, and its timeout is a constant 6 s. The leader sends it again
#   without end. Its heartbeats pass, so it stays the leader and /health stays 200, but no append ever commits again.
# CONTROL=1 uses 20 Mbit/s.
import asyncio
import functools
import os
import socket
import threading
import time

from log_devnet import IS_CONTROL, Publisher, append_submissions, run_case, wait_until

RATE_MBIT = float(os.environ.get("RATE_MBIT", 20 if IS_CONTROL else 8))
CHUNK_BYTES = 4096
TCP_ESTABLISHED = 1


async def relay_connection(uplink, port, client_reader, client_writer):
    """Connections take turns on `uplink`. Unsent bytes of a closed connection are dropped, which favors the replicas."""
    try:
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return client_writer.close()

    async def copy_bytes(reader, writer, is_limited):
        try:
            while chunk := await reader.read(CHUNK_BYTES):
                if is_limited:
                    if client_writer.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != TCP_ESTABLISHED:
                        break
                    uplink["idle_time"] = max(uplink["idle_time"], time.monotonic() - 0.02) + len(chunk) * 8 / (RATE_MBIT * 1e6)
                    uplink["sent_bytes"] += len(chunk)
                    await asyncio.sleep(uplink["idle_time"] - time.monotonic())
                writer.write(chunk)
                await writer.drain()
        except OSError:
            pass
        client_writer.close()
        server_writer.close()

    await asyncio.gather(copy_bytes(client_reader, server_writer, True), copy_bytes(server_reader, client_writer, False))


def limit_uplinks(devnet):
    """Sends each replica's requests to its peers through proxies that share RATE_MBIT."""
    loop, uplinks = asyncio.new_event_loop(), []
    threading.Thread(target=loop.run_forever, daemon=True).start()
    for replica in devnet.replicas:
        uplinks.append({"idle_time": 0, "sent_bytes": 0})
        overrides = "[url_overrides]\n"
        for peer in devnet.replicas:
            url = devnet.allocate_url()
            handler = functools.partial(relay_connection, uplinks[-1], int(peer.url.rsplit(":", 1)[1]))
            asyncio.run_coroutine_threadsafe(asyncio.start_server(handler, "127.0.0.1", int(url.rsplit(":", 1)[1])), loop).result()
            overrides += f'"{peer.url}" = "{url}"\n'
        replica.stop_process()
        replica.config_path.write_text(replica.config_path.read_text() + overrides)
        replica.start_process()
        devnet.wait_for_health()
    return uplinks


def check_promise(devnet):
    devnet.start_network()
    for node in devnet.nodes[5:]:
        node.stop_process()
    uplinks, publisher = limit_uplinks(devnet), Publisher(devnet)
    collection = devnet.work_directory / "large"
    collection.mkdir()
    recipe = '[[package]]\nname = "p{}"\nversion = "1"\ndescription = "{}"\nsynthetic = {{ cpu_ms = 0, output_bytes = 100 }}\n'
    for file_index in range(12):
        (collection / f"{file_index}.toml").write_text("".join(recipe.format(f"{file_index}-{index}", "x" * 100) for index in range(1000)))
    start_time = time.monotonic()
    publish = devnet.run_hearth("publish", collection, "--channel", "staging", check=False, timeout_seconds=100)
    duration_seconds = time.monotonic() - start_time
    print(publish.stderr, devnet.run_hearth("replica", "status").stdout)
    submission = publisher.sign_advisory("stable", "other", "1", False)
    can_append = wait_until(lambda: any(append_submissions(replica, [submission])[1] for replica in devnet.replicas), 40)
    return publish.returncode == 0 and bool(can_append), (
        f"at {RATE_MBIT} Mbit/s, publish exits {publish.returncode} after {duration_seconds:.0f} s; a later small append succeeds "
        f"within 40 s: {bool(can_append)}; /health: {[replica.is_healthy() for replica in devnet.replicas]}; "
        f"the replicas sent {sum(uplink['sent_bytes'] for uplink in uplinks) >> 20} MiB"
    )


run_case(check_promise)
