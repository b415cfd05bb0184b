#!/usr/bin/env python3
# Promise: O6 ("A replica with an empty, restored or corrupt disk recovers with its key file").
# Trigger: replicas 2 to 5 get new keys, one at a time, by `replica replace` with their old URLs. Then replica 1 loses its disk.
#   Every URL of the trust file is in use and the log is up, so neither limit in docs/recovery.md applies.
# Expected: replica 1 recovers.
# Got: it finds its key in the trust file, never asks for the current charter, and waits for replicas 2 to 5 without end.
# CONTROL=1 keeps the key of replica 2.
import shutil
import signal

from log_devnet import IS_CONTROL, run_case, wait_until


def check_promise(devnet):
    devnet.start_network()
    for old in devnet.replicas[::-1][: 3 if IS_CONTROL else 4]:
        new, keys = devnet.create_replica()
        new.config_path.write_text(new.config_path.read_text().replace(new.url[7:], old.url[7:]))
        new.url = old.url
        old.stop_process(signal.SIGTERM)
        new.start_process()
        devnet.submit_replacement(old, new, keys)
        devnet.wait_for_voters()
        devnet.wait_for_health()
    first = devnet.replicas[0]
    first.stop_process()
    shutil.rmtree(first.data_directory)
    first.start_process()
    devnet.publish_package("later", "--wait", "--timeout", 60)
    if wait_until(first.is_healthy, 40):
        return True, "replica 1 recovered"
    return False, f"with four healthy peers, replica 1 has waited 40 s for {first.get_status().get('waiting_for')}"


run_case(check_promise)
