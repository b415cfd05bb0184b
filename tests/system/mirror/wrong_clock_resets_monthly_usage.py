#!/usr/bin/env python3
# Promise: M12 (a volunteer's cache answers 503 beyond max_monthly_bytes, which holds for any 32 days).
# Trigger: a cache has reached its limit. Its machine starts once with a clock that is 60 days behind, as one without a clock
#   battery does after a power loss, and then with the right time.
# Expected: with the right time, the cache answers 503 again.
# Got: it has deleted the month's usage, and serves a whole new limit.
# CONTROL=1 sets the clock one day behind. The script needs faketime.
import glob
import os
import signal
import time

from power_devnet import IS_CONTROL, require, run_case, send_request, wait_until

CACHE_URL = "http://127.0.0.1:7490/blobs/00/" + "0" * 64


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    volunteer = devnet.list_nodes("builder")[0]
    volunteer.stop_process(signal.SIGTERM)
    with open(volunteer.config_path, "a") as config:
        config.write('\n[serve_cache]\nlisten = "127.0.0.1:7490"\nmax_monthly_bytes = 10000000\n')
    volunteer.start_process()
    require(wait_until(lambda: "serving a cache" in volunteer.read_log_tail(20), 30), "no scheduler accepted the cache")
    time.sleep(10)
    devnet.write_root_package()
    (devnet.collection / "sources/data").mkdir()
    (devnet.collection / "data.toml").write_text('[[package]]\nname = "data"\nversion = "1"\nimport = { path = "sources/data" }\n')
    devnet.write_command_package("application", "echo built >$out/file", 'runtime_dependencies = ["data"]')

    def build_with_input(input_bytes):
        (devnet.collection / "sources/data/file").write_bytes(os.urandom(input_bytes))
        devnet.publish_collection("--wait", "--timeout", 15, check=False)

    get_cache_status = lambda: wait_until(lambda: send_request(CACHE_URL)[0], 20)
    build_with_input(6_000_000)
    require(get_cache_status() == 503, "the cache did not reach its limit")
    volunteer.stop_process(signal.SIGTERM)
    library = require(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed")[0]
    settings = (f"FAKETIME=-{1 if IS_CONTROL else 60}d", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1", "NO_FAKE_STAT=1")
    volunteer.start_process(("env", f"LD_PRELOAD={library}", *settings))
    print("status with the wrong clock:", get_cache_status())
    build_with_input(1000)
    volunteer.stop_process(signal.SIGTERM)
    volunteer.start_process()
    status = require(get_cache_status(), "the cache did not start")
    return status == 503, f"with the right clock again, the cache answers {status} (503: at its limit; 403: open to operators)"


run_case(check_promise)
