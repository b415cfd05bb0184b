"""A proxy that limits the rate of the links between replicas, and a workload that grows the log."""

import asyncio
import functools
import os
import threading
import time


class Downlink:
    """Relays the requests of one replica to `urls`, and limits all their responses together to `rate_mbit`."""

    def __init__(self, devnet, replica, urls, rate_mbit):
        self.rate_mbit, self.idle_time, self.byte_count, self.writers = rate_mbit, 0, 0, set()
        self.loop, overrides = asyncio.new_event_loop(), "[url_overrides]\n"
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        for index, url in enumerate(urls):
            handler = functools.partial(self.relay_connection, int(url.rsplit(":", 1)[1]))
            asyncio.run_coroutine_threadsafe(asyncio.start_server(handler, "127.0.0.1", 9500 + index), self.loop).result()
            overrides += f'"{url}" = "http://127.0.0.1:{9500 + index}"\n'
        replica.stop_process()
        replica.config_path.write_text(replica.config_path.read_text() + overrides)
        replica.start_process()
        devnet.wait_for_health()

    async def relay_connection(self, port, client_reader, client_writer):
        try:
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return client_writer.close()

        async def copy_bytes(reader, writer, is_limited):
            try:
                while chunk := await reader.read(16384):
                    if is_limited:
                        self.idle_time = max(self.idle_time, time.monotonic() - 0.02) + len(chunk) * 8 / (self.rate_mbit * 1e6)
                        self.byte_count += len(chunk)
                        await asyncio.sleep(self.idle_time - time.monotonic())
                    writer.write(chunk)
                    await writer.drain()
            except OSError:
                pass
            client_writer.close()
            server_writer.close()

        self.writers.add(client_writer)
        await asyncio.gather(copy_bytes(client_reader, server_writer, False), copy_bytes(server_reader, client_writer, True))
        self.writers.discard(client_writer)

    def reset_connections(self):
        self.loop.call_soon_threadsafe(lambda: [writer.transport.abort() for writer in list(self.writers)])


def count_log_bytes(replica):
    """Returns the uncompressed size of the Raft log. Each file but the last stands for a full segment of 64 MiB."""
    names = sorted({path.stem for path in replica.data_directory.glob("raft/*") if path.suffix in (".segment", ".archive")})
    return ((len(names) - 1) << 26) + (replica.data_directory / f"raft/{names[-1]}.segment").stat().st_size


def grow_log(devnet, size_mib):
    """Publishes releases of 5,000 packages until the leader's segments hold `size_mib`."""
    collection, leader = devnet.work_directory / "large", devnet.find_leader()
    collection.mkdir()
    recipe = '[[package]]\nname = "p{}"\nversion = "{}"\ndescription = "{}"\nsynthetic = {{ cpu_ms = 0, output_bytes = 100 }}\n'
    version = 0
    while count_log_bytes(leader) < size_mib << 20:
        version += 1
        for file_index in range(10):
            recipes = (recipe.format(f"{file_index}-{index}", version, os.urandom(450).hex()) for index in range(500))
            (collection / f"{file_index}.toml").write_text("".join(recipes))
        devnet.run_hearth("publish", collection, "--channel", "staging")
