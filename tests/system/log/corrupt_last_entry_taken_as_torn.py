#!/usr/bin/env python3
# Promise: O14 ("Every start checks the whole log and tells a torn write from corruption"), O6 ("A majority of empty
#   or corrupt disks stops the log").
# Trigger: a yank is acknowledged by replicas 1 to 3 while 4 and 5 are down, and the three stop gracefully. Replicas 1
#   and 2 lose their disks, and one bit flips in the last entry of replica 3, which its raft/committed and index cover.
# Expected: the log stops and waits for an operator, or still holds the yank.
# Got: replica 3 takes the entry for a torn write, deletes it and then its index, which held the last intact copy.
#   The log resumes without the acknowledged yank, and cosigns a smaller checkpoint.
# CONTROL=1 appends one more entry, so that the damaged one is not the last.
import shutil
import signal
import time

from log_devnet import IS_CONTROL, flip_bit, run_case, wait_until

MESSAGE = "acknowledged-yank"


def check_promise(devnet):
    devnet.start_network()
    replicas = devnet.replicas
    for name in ("first", "second"):
        devnet.publish_package(name, "--wait", "--timeout", 60)
    for node in devnet.list_nodes("builder") + devnet.list_nodes("scheduler") + replicas[3:]:
        node.stop_process()
    devnet.run_hearth("yank", "first", "1", "--channel", "staging", "--message", MESSAGE)
    if IS_CONTROL:
        devnet.run_hearth("yank", "second", "1", "--channel", "staging", "--message", "other")
    time.sleep(1)
    previous_size = devnet.find_leader().get_status()["checkpoint_size"]
    for replica in replicas[:3]:
        replica.stop_process(signal.SIGTERM)
    for replica in replicas[:2]:
        shutil.rmtree(replica.data_directory)
    segment = max(replicas[2].data_directory.glob("raft/*.segment"))
    flip_bit(segment, segment.read_bytes().rindex(MESSAGE.encode()))
    for replica in replicas:
        replica.start_process()
    if not wait_until(replicas[0].is_healthy, 15):
        return True, f"replica 1 waits for {replicas[0].get_status().get('waiting_for')}"
    has_yank = any(MESSAGE.encode() in leaf for leaf in replicas[0].read_leaves())
    size = replicas[0].get_status()["checkpoint_size"]
    return has_yank, f"the log resumed unaided with checkpoint size {size} (before: {previous_size}); it holds the yank: {has_yank}"


run_case(check_promise)
