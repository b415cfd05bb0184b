#!/usr/bin/env python3
# Promises C15 and V14, and docs/evidence.md (with an old checkpoint, `install` asks the log and installs the newest release).
# Trigger: a client's first source has evidence from before the latest release, and no blobs. The mirrors have evicted the old
# release's output, and the builders are offline. The log and all mirrors are healthy, and serve the latest release.
# Expected: `install` adds the latest version within 30 s.
# Got: it waits for the download of the old closure, which it has already decided not to install.
# CONTROL=1 keeps the default max_bound_bytes, so nothing is evicted.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    if not IS_CONTROL:
        network.restart_nodes(mirrors, max_bound_bytes=6_000_000)
    network.wait_for_health(mirrors)
    network.publish_release(format_synthetic_package("tool", 1, 4_000_000))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    time.sleep(2)
    source = f"{network.work_directory}/source"
    os.mkdir(source)
    subprocess.run(["cp", "-a", network.get_data_directory("mirror-0") + "/evidence", source])
    network.publish_release(format_synthetic_package("tool", 2, 4_000_000))
    require(IS_CONTROL or wait_until(lambda: not network.list_holders(blob_id), 20), "the old output was not evicted")
    for name in network.list_nodes("builder"):
        network.stop_node(name)
    time.sleep(32)
    home, start_time = network.create_home("--source", source), time.monotonic()
    result = network.run_hearth("--home", home, "install", "tool", timeout_seconds=150)
    duration = time.monotonic() - start_time
    return result.returncode == 0 and duration < 30, f"install: exit status {result.returncode} after {duration:.1f} s: {format_output(result)}"


run_case(check_case)
