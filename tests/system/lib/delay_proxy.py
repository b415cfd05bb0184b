"""Proxies that add latency to a node's connections."""

import asyncio
import contextlib
import threading
import time

LOOP = asyncio.new_event_loop()
threading.Thread(target=LOOP.run_forever, daemon=True).start()


async def copy_delayed(reader, writer, delay_seconds):
    chunks = asyncio.Queue()

    async def read_chunks():
        with contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 16):
                chunks.put_nowait((time.monotonic() + delay_seconds, chunk))
        chunks.put_nowait(None)

    task = asyncio.create_task(read_chunks())
    with contextlib.suppress(OSError):
        while item := await chunks.get():
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
            await writer.drain()
    task.cancel()
    writer.close()


def start_delay_proxy(devnet, node, round_trip_seconds):
    """Returns a URL that reaches `node` with `round_trip_seconds` of added latency."""

    async def relay_connection(client_reader, client_writer):
        try:
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", int(node.url.rsplit(":", 1)[1]))
        except OSError:
            client_writer.close()
            return
        directions = ((client_reader, server_writer), (server_reader, client_writer))
        await asyncio.gather(*(copy_delayed(*each, round_trip_seconds / 2) for each in directions))

    url = devnet.allocate_url()
    asyncio.run_coroutine_threadsafe(asyncio.start_server(relay_connection, "127.0.0.1", int(url.rsplit(":", 1)[1])), LOOP).result()
    return url
