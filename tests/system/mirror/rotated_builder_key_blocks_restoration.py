#!/usr/bin/env python3
# Promise: M6 (a mirror restores a lost blob from mirrors, builders or a rebuild), O3 (every key rotates).
# Trigger: the operators rotate their builders' keys and keep the data directories. Later the mirrors lose their disks.
#   The accepted output is `isolated` and depends on the real time of day, so no rebuild gives it.
# Expected: the online builders, which all still hold the output, upload it again.
# Got: the mirrors list it only for the old keys. It shows as lost, with the advice to start a builder that still has it.
# CONTROL=1 restarts the builders with their old keys.
import shutil
import signal
import time

from power_devnet import IS_CONTROL, format_output, require, run_case, wait_until


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    builders, mirrors = devnet.list_nodes("builder"), devnet.list_nodes("mirror")
    devnet.write_root_package("date")
    date_change_time = int(time.time()) + 20
    script = f"if [ $(date +%s) -lt {date_change_time} ]; then echo Monday; else echo Tuesday; fi >$out/build-day"
    devnet.write_command_package("dated", script, command_lines='profile = "isolated"')
    devnet.publish_collection("--wait", "--strict", "--timeout", 60)
    require(time.time() < date_change_time, "the build took more than 20 s")
    time.sleep(max(3, date_change_time + 1 - time.time()))
    for index, builder in enumerate(builders):
        builder.stop_process(signal.SIGTERM)
        if not IS_CONTROL:
            (builder.directory / "node.key").unlink()
            key = devnet.run_hearth("key", "generate", builder.directory / "node.key").stdout.strip()
            devnet.run_hearth("operator", "delegate", key, "--root-key", devnet.directory / f"keys/operator-{index}.key")
        builder.start_process()
    for mirror in mirrors:
        mirror.stop_process()
        shutil.rmtree(mirror.data_directory)
    for mirror in mirrors:
        mirror.start_process()
    results = []
    wait_until(lambda: results.append(devnet.run_hearth("install", "dated", check=False, timeout_seconds=20)) or results[-1].returncode == 0, 60)
    status = format_output(devnet.run_hearth("status", check=False))
    holder_count = sum(any(path.name in status for path in builder.data_directory.glob("outputs/blobs/*/*")) for builder in builders)
    return results[-1].returncode == 0, f"install exits {results[-1].returncode}; {holder_count} builders hold a lost blob; status: {status}"


run_case(check_promise)
