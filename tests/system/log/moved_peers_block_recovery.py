#!/usr/bin/env python3
# CI: required
# Promise: O6 ("A replica with an empty, restored or corrupt disk recovers with its key file"), L10 (a damaged index is rebuilt).
# Trigger: an amendment changed the `url` of replicas 1 and 2, which now listen there. Later replica 5 starts with a
#   damaged index (or, with FAULT=empty, an empty disk; with FAULT=down, it was only stopped meanwhile).
#   Its four peers are healthy, two at the trust file's URLs.
# Expected: it recovers.
# Got: it dials the trust file's URLs of replicas 1 and 2, although its own Raft log holds the new ones, and never recovers.
# CONTROL=1 changes no URL.
import os
import shutil
import signal

from log_devnet import IS_CONTROL, run_case, wait_until


def check_promise(devnet):
    devnet.start_network()
    if os.environ.get("FAULT") == "down":
        devnet.replicas[-1].stop_process(signal.SIGTERM)
    for replica in devnet.replicas[:2]:
        if not IS_CONTROL:
            old_url, new_url = replica.url, devnet.allocate_url()
            devnet.amend_replicas(lambda charter: charter.replace(f'"{old_url}"', f'"{new_url}"'))
            replica.config_path.write_text(replica.config_path.read_text().replace(old_url[7:], new_url[7:]))
            replica.url = new_url
        replica.stop_process(signal.SIGTERM)
        replica.start_process()
        devnet.wait_for_health([each for each in devnet.replicas if each.is_running()])
    devnet.publish_package("moved", "--wait", "--timeout", 60)
    last = devnet.replicas[-1]
    last.stop_process(signal.SIGTERM)
    if os.environ.get("FAULT") == "empty":
        shutil.rmtree(last.data_directory)
    elif os.environ.get("FAULT") != "down":
        os.truncate(last.data_directory / "index/leaves", 100)
    last.start_process()
    devnet.publish_package("later", "--wait", "--timeout", 60)
    if wait_until(last.is_healthy, 45):
        return True, "replica 5 recovered"
    devnet.wait_for_health(devnet.replicas[:4])
    return False, f"with four healthy peers, replica 5 has waited 45 s for {last.get_status().get('waiting_for')}"


run_case(check_promise)
