#!/usr/bin/env python3
# CI: required
# Promise: M15 (each operator's first failure log has three copies while there is space), M8 (/health), A2 (`logs`).
# Trigger: the mirrors start while another program has filled their disks. The operator then frees the space, and a build fails.
# Expected: with 90 MB free on each mirror, `hearth logs` shows the failure's log.
# Got: max_unbound_bytes stays a quarter of the free space at the start. The mirrors are healthy, but refuse every failure log.
# CONTROL=1 frees the space before the start.
import signal
import time

from power_devnet import IS_CONTROL, run_case, run_command, wait_until


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    mirrors = devnet.list_nodes("mirror")
    devnet.write_root_package("od")
    devnet.publish_collection("--wait", "--timeout", 60)
    devnet.move_to_disks(mirrors, size_mib=128)

    def remove_fillers():
        for mirror in mirrors:
            (mirror.data_directory / "filler").unlink(missing_ok=True)

    for mirror in mirrors:
        mirror.stop_process(signal.SIGTERM)
        available_bytes = run_command("df", "-B1", "--output=avail", mirror.data_directory).split()[1]
        run_command("fallocate", "-l", available_bytes, mirror.data_directory / "filler")
    if IS_CONTROL:
        remove_fillers()
    for mirror in mirrors:
        mirror.start_process()
    time.sleep(3)
    remove_fillers()
    for mirror in mirrors:
        if not mirror.is_running():
            mirror.start_process()
    devnet.wait_for_health(mirrors)
    devnet.write_command_package("broken", "od -N 50000 /dev/urandom; echo undefined reference $((6 * 7)); exit 1")
    devnet.publish_collection("--wait", "--timeout", 60)
    results = []
    has_log = wait_until(lambda: results.append(devnet.run_hearth("logs", "broken", check=False)) or "reference 42" in results[-1].stdout, 40)
    print(devnet.list_nodes("builder")[0].read_log_tail())
    healthy_count = sum(mirror.is_healthy() for mirror in mirrors)
    return bool(has_log), f"{healthy_count} of 3 mirrors are healthy; logs exits {results[-1].returncode}: {results[-1].stderr}"


run_case(check_promise)
