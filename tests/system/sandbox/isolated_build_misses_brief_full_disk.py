#!/usr/bin/env python3
# Promise X7: a run that is hit by a full disk is not signed.
# Trigger: while an `isolated` build writes files, another program fills the builder's disk with `fallocate`, and frees it at once.
# Expected: each affected run is void.
# Got: a failed write between two samples goes unnoticed, and the builder signs the output of the recipe's fallback path.
# CONTROL=1 uses the `sealed` profile. The script needs a loop device.
from package_devnet import *

SOURCE = """
#include <fcntl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
int main() {
    static char block[1 << 16];
    struct timespec start, now;
    int descriptor = open("data", O_CREAT | O_WRONLY, 0600);
    prctl(PR_SET_NAME, "writing-probe");
    clock_gettime(CLOCK_MONOTONIC, &start);
    do {
        if (pwrite(descriptor, block, sizeof block, 0) != sizeof block || ftruncate(descriptor, 0)) return usleep(50000) | 1;
        clock_gettime(CLOCK_MONOTONIC, &now);
    } while ((now.tv_sec - start.tv_sec) * 1e9 + now.tv_nsec - start.tv_nsec < 5e8);
}
"""
PACKAGE_COUNT = 20


def check_case(network):
    network.start_network("--operators", 3, "--slots", 1)
    network.stop_node("builder-0", signal.SIGTERM)
    directory, image = network.get_data_directory("builder-0"), f"{network.work_directory}/image"
    subprocess.run(f"truncate -s 2G {image} && mkfs.ext4 -q -m 0 -O ^has_journal {image} && mount -o loop {image} {directory}", shell=True, check=True)
    network.mounts.append(directory)
    network.start_node("builder-0")
    network.write_root_package()
    network.compile_program("probe", SOURCE)
    names = [f"tool-{index}" for index in range(PACKAGE_COUNT)]
    open(f"{network.collection}/packages.toml", "w").write("".join(format_command_package(
        name, 1, "probe && : >$out/full-feature || : >$out/fallback-feature", "", "" if IS_CONTROL else 'profile = "isolated"') for name in names))
    network.run_hearth("publish", network.collection, "--channel", "stable", must_succeed=True)
    descriptor, seen_pids = os.open(f"{directory}/filler", os.O_CREAT | os.O_WRONLY), {None}

    def find_new_probe():
        pid = find_descendant([network.pids["builder-0"]], "writing-probe")
        return None if pid in seen_pids else pid

    while len(seen_pids) <= 30 and (pid := wait_until(find_new_probe, 10, 0.02)):
        seen_pids.add(pid)
        try:
            os.posix_fallocate(descriptor, 0, 4 << 30)
        except OSError:
            os.ftruncate(descriptor, 0)
    os.close(descriptor)
    require(len(seen_pids) > 1, "no probe started")
    time.sleep(5)
    disputed_names = [name for name in names if len(json.loads(network.run_hearth("--json", "why", name).stdout).get("outputs", [])) > 1]
    return not disputed_names, f"{len(seen_pids) - 1} runs met a full disk; a second output was signed for {len(disputed_names)} deterministic packages"


run_case(check_case)
