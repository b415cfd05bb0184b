#!/usr/bin/env python3
# Promise: O6 ("A majority of empty or corrupt disks stops the log"), O7 (declare-lost "is safe if the replica returns"), B3.
# Trigger: after an outage, replicas 1 to 3 start with empty data directories while 4 and 5, whose disks are intact, are
#   still down. The operator runs the command that their status names, `declare-lost 4 5`, without --accept-data-loss.
# Expected: the log stays stopped, so no query contradicts an earlier acceptance.
# Got: the three replicas start a new log with only the genesis entry, cosign it, and answer `unscheduled` for an
#   accepted action.
# CONTROL=1 keeps the disk of replica 3.
import shutil

from log_devnet import IS_CONTROL, require, run_case, wait_until


def check_promise(devnet):
    devnet.start_network()
    replicas = devnet.replicas
    action_id = devnet.find_leader().list_bound_actions()[0]
    require(all(replica.get_verdict(action_id) == "accepted" for replica in replicas), "the action is not accepted")
    previous_size = replicas[0].get_status()["log_size"]
    for replica in replicas:
        replica.stop_process()
    for replica in replicas[: 2 if IS_CONTROL else 3]:
        shutil.rmtree(replica.data_directory)
    for replica in replicas[:3]:
        replica.start_process()
    require(wait_until(lambda: all(replica.get_status() for replica in replicas[:3]), 30), "the replicas do not listen")
    wait_until(lambda: "declare-lost 4 5 " in (replicas[0].get_status().get("waiting_for") or ""), 5)
    print("replica 1 waits for", replicas[0].get_status()["waiting_for"])
    devnet.run_hearth("replica", "declare-lost", 4, 5, "--data-directory", replicas[0].data_directory, check=False)
    verdict = wait_until(lambda: replicas[0].get_verdict(action_id), 15)
    status = replicas[0].get_status()
    if verdict in (None, "accepted"):
        return True, f"verdict {verdict}; replica 1 waits for {status.get('waiting_for')}"
    return False, (
        f"without --accept-data-loss the log resumed with checkpoint size {status['checkpoint_size']} instead of "
        f"{previous_size}, and an accepted action is now `{verdict}`"
    )


run_case(check_promise)
