#!/usr/bin/env python3
# Promise: U3 (--wait exits 0 once every package has a result), O8 and O3 (clients follow a replacement by themselves).
# Trigger: plain use. While `hearth status --wait` runs, the replicas' keys are rotated one at a time, each by a
#   replacement at the same URL.
# Expected: every wait exits 0 when the release is built.
# Got: a wait that polls that URL fails with "the log returned a response that does not match the request".
# CONTROL=1 restarts the replicas without replacing them.
import re
import signal
import subprocess
import time
from collections import Counter

from log_devnet import IS_CONTROL, require, run_case

WAIT_COUNT = 5


def rotate_key(devnet, old):
    new = old
    if not IS_CONTROL:
        new, keys = devnet.create_replica()
        new.url = old.url
        new.config_path.write_text(re.sub(r'listen = ".*"', f'listen = "{old.url.removeprefix("http://")}"', new.config_path.read_text()))
        devnet.submit_replacement(old, new, keys)
    old.stop_process(signal.SIGTERM)
    new.start_process()
    devnet.wait_for_voters()
    devnet.wait_for_health()


def check_promise(devnet):
    devnet.start_network()
    builders = devnet.list_nodes("builder")
    # The stopped builders stand for a long build.
    for builder in builders:
        builder.stop_process()
    devnet.publish_package("tool", channel="stable")
    command = ["hearth", "-q", "status", "--channel", "stable", "--wait", "--timeout", "120"]
    waits = [subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) for _ in range(WAIT_COUNT)]
    time.sleep(5)
    require(all(wait.poll() is None for wait in waits), "a wait ended before the replacement")
    for replica in list(devnet.replicas):
        rotate_key(devnet, replica)
    for builder in builders:
        builder.start_process()
    errors = [wait.communicate()[1] for wait in waits]
    errors = [error for error, wait in zip(errors, waits) if wait.returncode]
    devnet.run_hearth("install", "tool")
    return not errors, f"the package installs; exit statuses of {WAIT_COUNT} waits: {dict(Counter(wait.returncode for wait in waits))} {errors[:1]}"


run_case(check_promise)
