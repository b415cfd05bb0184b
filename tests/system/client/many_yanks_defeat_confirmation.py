#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise C15 (an install asks the log, and a yank that a source omits is not installed) and docs/evidence.md#what-an-answer-means.

Trigger: over its life a channel has yanked 1,000 other packages. A user with a link of 1 Mbit/s installs `app` just after its yank, and the first
source is a static copy from before it. The log and every mirror are healthy.
Expected: the install is refused, as it is on the same link without the other yanks.
Seen: it installs the yanked version, and warns that the log did not answer. Each replica's confirmation lists every yank of the channel,
so the five take over the 1 s that an install waits.
CONTROL=1 omits the other yanks.
"""
# Tier: timed

from concurrent.futures import ThreadPoolExecutor

from crowd_installs import *

NAMES = [f"python3-some-library-{index}" for index in range(1000)]


def limit_new_clients(bytes_per_second):
    """Limits what connections receive that are opened from now on. The nodes keep theirs."""
    open("/proc/sys/net/ipv4/ip_local_port_range", "w").write("61440 65535")
    for command in ("ip link set lo mtu 1500 gso_max_segs 1", "tc qdisc add dev lo root handle 1: htb",
                    f"tc class add dev lo parent 1: classid 1:1 htb rate {bytes_per_second}bps burst 3k cburst 3k quantum 1514",
                    "tc qdisc add dev lo parent 1:1 pfifo limit 200", "tc filter add dev lo parent 1: protocol ip u32 match ip dport 61440 0xf000 flowid 1:1"):
        subprocess.run(command.split(), check=True)


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    network.publish_release("".join(format_synthetic_package(name, 1, 100) for name in ["app", *NAMES]))
    yank_package = lambda name: network.run_hearth("yank", "--channel", "stable", name, 1, "-m", "It has a flaw.", must_succeed=True)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(yank_package, [] if IS_CONTROL else NAMES))
    time.sleep(1)
    copy_directory = f"{network.work_directory}/static-copy"
    os.kill(network.pids["mirror-0"], signal.SIGSTOP)
    subprocess.run(["cp", "-a", network.get_data_directory("mirror-0"), copy_directory], check=True)
    os.kill(network.pids["mirror-0"], signal.SIGCONT)
    yank_package("app")
    install = lambda: network.install_in_new_home("app", "--source", copy_directory)
    require(wait_until(lambda: install().returncode == 3, 10), "on a fast link, the install is not refused")
    limit_new_clients(125_000)
    results = [install() for _ in range(5)]
    statuses = [result.returncode for result in results]
    return 0 not in statuses, f"at 1 Mbit/s, installs of the yanked package exit with {statuses}: {format_output(results[0])[:300]}"


run_case(check_case)
