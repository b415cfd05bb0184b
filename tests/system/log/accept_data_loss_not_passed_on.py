#!/usr/bin/env python3
# Promise: O7 ("declare-lost is run once"; docs/recovery.md: "run `declare-lost --accept-data-loss` on one of them").
# Trigger: four of five replicas lose their disks. The fifth has the whole log. The operator runs the documented command once.
# Expected: the log resumes.
# Got: only that replica recovers. The other four keep waiting for an operator, although the command printed
#   "This replica passes it on to the others".
# CONTROL=1 empties three disks.
import shutil

from log_devnet import IS_CONTROL, require, run_case, wait_until


def check_promise(devnet):
    devnet.start_network()
    replicas = devnet.replicas
    for replica in replicas:
        replica.stop_process()
    for replica in replicas[: 3 if IS_CONTROL else 4]:
        shutil.rmtree(replica.data_directory)
    for replica in replicas:
        replica.start_process()
    require(wait_until(lambda: "an operator" in (replicas[0].get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
    print(devnet.accept_loss(replicas[0]).stdout)
    has_resumed = wait_until(lambda: all(replica.is_healthy() for replica in replicas), 40)
    print(devnet.run_hearth("replica", "status").stdout)
    return bool(has_resumed), f"roles after the command: {[replica.get_status().get('role') for replica in replicas]}"


run_case(check_promise)
