#!/usr/bin/env python3
# Promise X7, and docs/sandbox.md#a-refusal-voids-the-run (a run "to which the host may have refused anything is a host error").
# Trigger: one builder's disk fails all writes for about 3 s, as in an outage of network storage. A sealed build calls `fsync` meanwhile,
# as dpkg, git and SQLite do, and gets EIO.
# Expected: the run is void.
# Got: the builder signs a failure of a correct recipe.
# CONTROL=1 leaves the disk intact. The script needs loop devices.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3, "--slots", 1)
    network.stop_node("builder-0", signal.SIGTERM)
    directory, backing = network.get_data_directory("builder-0"), f"{network.work_directory}/backing"
    network.mounts += [directory, backing]
    os.mkdir(backing)
    for image, mount_point, size in ((f"{backing}.image", backing, "2G"), (f"{backing}/image", directory, "1G")):
        subprocess.run(f"truncate -s {size} {image} && mkfs.ext4 -q -N 4096 -O ^has_journal {image} && mount -o loop {image} {mount_point}", shell=True, check=True)
    network.start_node("builder-0")
    network.write_root_package("dd", "sleep")
    network.compile_program("probe", PROBE_SOURCE)
    script = "probe; dd if=/dev/zero of=data bs=1M count=1 conv=fsync || { sleep 5; exit 1; }; echo done >$out/result"
    open(f"{network.collection}/tool.toml", "w").write(format_command_package("tool", 1, script))
    network.run_hearth("publish", network.collection, "--channel", "stable", must_succeed=True)
    builder_pids = [network.pids["builder-0"]]
    require(wait_until(lambda: find_descendant(builder_pids, "waiting-probe"), 60, 0.02), "no probe started")
    if not IS_CONTROL:
        # The loop device reports a write to an immutable backing file as EIO.
        subprocess.run(["chattr", "+i", f"{backing}/image"], check=True)
        wait_until(lambda: find_descendant(builder_pids, "sleep"), 10, 0.05)
        subprocess.run(["chattr", "-i", f"{backing}/image"], check=True)
    network.run_hearth("status", "--wait", "--timeout", 30)
    print(network.run_hearth("logs", "tool").stdout, network.read_node_log("builder-0")[-1500:])
    failure_count = len(re.findall(r"finished a run.*Failure", network.read_node_log("builder-0")))
    return failure_count == 0, f"{failure_count} signed failures; {format_output(network.run_hearth('status'))}"


run_case(check_case)
