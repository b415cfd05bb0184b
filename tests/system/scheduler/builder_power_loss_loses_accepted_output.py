#!/usr/bin/env python3
# Promise: M5 (accepted outputs have three copies), M7 (`isolated` outputs are always kept), S11 (the outbox survives a crash).
# Trigger: the builders lose power 5 s after a build, while the mirrors do not answer, so the uploads have not ended.
#   The output is `isolated`, and depends on the real time of day, as one that embeds its build date does.
# Expected: the restarted builders upload the accepted output from their intact disks, as they do after SIGKILL.
# Got: the outbox's record is synced but its blob is not. The blob's file is empty, and the accepted output is lost for good.
# CONTROL=1 sends SIGKILL without the power loss. The script needs loop devices.
import os
import signal
import time

from power_devnet import IS_CONTROL, format_output, require, run_case, wait_until


def has_started_build(builder):
    # Unlike Path.rglob, os.walk skips a directory that is deleted during the traversal.
    return any("build-day" in names for _, _, names in os.walk(builder.data_directory))


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    builders, mirrors = devnet.list_nodes("builder"), devnet.list_nodes("mirror")
    devnet.write_root_package("date", "sleep")
    devnet.write_command_package("first", "echo first >$out/file")
    devnet.move_to_disks(builders)
    # This release needs all three builders, so each has finished its restart afterwards.
    devnet.publish_collection("--wait", "--timeout", 60)
    date_change_time = int(time.time()) + 20
    script = f"if [ $(date +%s) -lt {date_change_time} ]; then echo Monday; else echo Tuesday; fi >$out/build-day; sleep 4"
    devnet.write_command_package("dated", script, command_lines='profile = "isolated"')
    leader = devnet.find_leader()
    bound_count = len(leader.list_bound_actions())
    devnet.publish_collection()
    require(wait_until(lambda: all(map(has_started_build, builders)), 10), "the builds did not start")
    for mirror in mirrors:
        mirror.stop_process()
    require(wait_until(lambda: len(leader.list_bound_actions()) > bound_count, 15), "the action was not bound within 15 s")
    require(leader.get_verdict(leader.list_bound_actions()[-1]) == "accepted" and time.time() < date_change_time, "not accepted in time")
    time.sleep(5)
    for builder in builders:
        os.kill(builder.pid, signal.SIGSTOP)
        if not IS_CONTROL:
            builder.disk.cut_power()
        builder.stop_process()
        builder.disk.remount_image()
    record_counts = [len(list(builder.data_directory.glob("outbox/*.record"))) for builder in builders]
    time.sleep(max(0, date_change_time + 1 - time.time()))
    for node in builders + mirrors:
        node.start_process()
    results = []
    wait_until(lambda: results.append(devnet.run_hearth("install", "dated", check=False, timeout_seconds=20)) or results[-1].returncode == 0, 60)
    status = format_output(devnet.run_hearth("status", check=False))
    return results[-1].returncode == 0, f"the outboxes held {record_counts} records; install exits {results[-1].returncode}; status: {status}"


run_case(check_promise)
