#!/usr/bin/env python3
# Promise: M12 (docs/caches.md: max_monthly_bytes is "the most blob bytes that the cache sends and receives in any 32 days").
# Trigger: plain use. A volunteer's cache has max_monthly_bytes = 4 MB, and builders ask it for an input of 60 MB.
# Expected: the cache receives at most 4 MB.
# Got: it downloads the whole input, and only then compares its count with the limit.
# CONTROL=1 uses an input of 200 kB.
import os
import signal
import time

from power_devnet import IS_CONTROL, require, run_case, wait_until

MAX_MONTHLY_BYTES = 4_000_000


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    volunteer = devnet.list_nodes("builder")[0]
    devnet.write_root_package()
    devnet.write_command_package("first", "echo first >$out/file")
    devnet.publish_collection("--wait", "--timeout", 60)
    volunteer.stop_process(signal.SIGTERM)
    with open(volunteer.config_path, "a") as config:
        config.write(f'\n[serve_cache]\nlisten = "127.0.0.1:7490"\nmax_monthly_bytes = {MAX_MONTHLY_BYTES}\n')
    volunteer.start_process()
    require(wait_until(lambda: "serving a cache" in volunteer.read_log_tail(20), 30), "no scheduler accepted the cache")
    time.sleep(10)
    (devnet.collection / "sources/data").mkdir()
    (devnet.collection / "sources/data/file").write_bytes(os.urandom(200_000 if IS_CONTROL else 60_000_000))
    (devnet.collection / "data.toml").write_text('[[package]]\nname = "data"\nversion = "1"\nimport = { path = "sources/data" }\n')
    devnet.write_command_package("second", "echo second >$out/file", 'runtime_dependencies = ["data"]')
    devnet.publish_collection("--wait", "--timeout", 90)
    time.sleep(5)
    received_bytes = sum(path.stat().st_size for path in volunteer.data_directory.glob("served/blobs/*/*"))
    return received_bytes <= MAX_MONTHLY_BYTES, f"the cache received {received_bytes} bytes; max_monthly_bytes is {MAX_MONTHLY_BYTES}"


run_case(check_promise)
