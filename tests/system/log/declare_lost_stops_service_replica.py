#!/usr/bin/env python3
# CI: required
# Promise: O7 (`declare-lost` is run once, and the log returns), O6.
# Trigger: the replicas run as a service user, as in packaging/systemd. After an outage one of five stays down, and the operator
#   runs `hearth replica declare-lost` as root with umask 027.
# Expected: the log returns, or the command fails and the replica keeps waiting.
# Got: the command exits 0. The replica cannot read the file, exits, and exits again at every start.
# CONTROL=1 uses umask 022.
import os
import time

from power_devnet import IS_CONTROL, require, run_case, run_command, wait_until

SERVICE_USER_ID = 65534
AS_SERVICE_USER = ("setpriv", f"--reuid={SERVICE_USER_ID}", f"--regid={SERVICE_USER_ID}", "--clear-groups")


def check_promise(devnet):
    os.umask(0o022)
    devnet.start_network("--operators", 3)
    for directory in (devnet.work_directory, devnet.directory, devnet.directory / "nodes"):
        directory.chmod(0o755)
    for replica in devnet.replicas:
        replica.stop_process()
    remaining, target = devnet.replicas[:4], devnet.replicas[0]
    for replica in remaining:
        run_command("chown", "-R", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", replica.directory)
        replica.start_process(AS_SERVICE_USER)
    require(wait_until(lambda: all(replica.get_status().get("waiting_for") for replica in remaining), 20), target.read_log_tail(3))
    os.umask(0o022 if IS_CONTROL else 0o027)
    exit_status = devnet.run_hearth("replica", "declare-lost", 5, "--data-directory", target.data_directory, check=False).returncode
    exit_count = 0
    for _ in range(3):
        time.sleep(2)
        if not target.is_running():
            exit_count += 1
            target.start_process(AS_SERVICE_USER)
    has_returned = bool(wait_until(lambda: all(replica.is_healthy() for replica in remaining), 15))
    observation = f"declare-lost exits {exit_status}; log returned: {has_returned}; the replica exited {exit_count} times: {target.read_log_tail()}"
    return exit_count == 0 and (has_returned or exit_status != 0), observation


run_case(check_promise)
