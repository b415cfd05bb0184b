#!/usr/bin/env python3
# CI: required
# Tier: timed
# Promise: laptops behind one router serve each other, also without the uplink, and old evidence never hides a yank silently.
# Trigger: a laptop shares 20 packages behind a NAT with a downlink of 20 Mbit/s. Others install by hints and by mDNS, once while it
#   pauses for 0.5 s. Then one package is yanked, the uplink fails, a second one is yanked, and the sharing laptop restarts.
# Expected: over 90% comes from the peer, and another home gets no useless hint. Offline installs succeed and warn of their evidence's age.
#   They refuse the first yanked package, and evidence that is older than the client's. A log that answers refuses the second.
import json, os, re, signal, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor

from home_network import SERVER_ADDRESS, HomeNetwork, create_home, get_prefix, read_byte_counts, run_shell
from operator_network import create_package, exit_with, wait_until

NAMES = [f"package-{index}" for index in range(20)]
PEER_HOST = "192.168.1.2"
KEEPS_RATE_LIMIT = bool(os.environ.get("KEEP_RATE_LIMIT"))


def install(home, *arguments, host="client"):
    if not (network.directory / "homes" / home).exists():
        network.init_client(home)
    return network.run("--json", "-q", "install", *arguments, home=home, prefix=get_prefix(host), check=False)


def expect(condition, message, result):
    if not condition:
        exit_with(1, f"FAIL: {message}: exit {result.returncode}: {' '.join((result.stderr or result.stdout).split())[:600]}")


def measure_peer_share(result):
    expect(result.returncode == 0, "an install failed", result)
    sources = json.loads(result.stdout)["sources"]
    return sum(source["byte_count"] for source in sources if PEER_HOST in source["source"]) / sum(source["byte_count"] for source in sources)


def check_peer_share(home, method):
    result = install(home, *NAMES, "--peers", method)
    if (share := measure_peer_share(result)) <= 0.9:
        exit_with(1, f"FAIL: the peer delivered {share:.0%} to {home}: {json.loads(result.stdout)['sources']}")
    return share


def pause_peer(sent_byte_count):
    """Stops the peer for 0.5 s once its interface has sent `sent_byte_count` bytes in total. Removes its rate limit unless KEEP_RATE_LIMIT is set."""
    if not wait_until(lambda: read_byte_counts("peer")[1] >= sent_byte_count, 60, interval=0.01):
        raise RuntimeError(f"the peer did not send {sent_byte_count} bytes")
    network.processes["share"].send_signal(signal.SIGSTOP)
    with subprocess.Popen([*get_prefix("peer"), "tc", "qdisc", "show" if KEEPS_RATE_LIMIT else "delete", "dev", "eth0", "root"]):
        time.sleep(0.5)
        network.processes["share"].send_signal(signal.SIGCONT)


def can_reach_log():
    urls = [f"{network.get_url(name)}/health" for name in network.list_nodes("log")]
    code = f"import urllib.request; [urllib.request.urlopen(url, timeout=3) for url in {urls}]"
    return subprocess.run([*get_prefix("client"), sys.executable, "-c", code], capture_output=True).returncode == 0


def start_sharing(*options):
    network.stop_nodes(*network.list_nodes("share"))
    (network.directory / "network/share.log").unlink(missing_ok=True)
    network.start_process("share", "peer", "--home", "homes/peer", "share", *options)
    if not wait_until(lambda: "Sharing" in network.read_log("share"), 60):
        raise RuntimeError(f"share: {network.read_log('share')}")


def yank_package(name):
    network.run("yank", name, "1", "--channel", "stable", "--message", "broken")


network = HomeNetwork(operator_count=3, mirror_count=2)
create_home(1, "peer", "client")
create_home(2, "stranger", subnet_number=1)
packages = [create_package(name, synthetic={"output_bytes": 2_000_000}) for name in NAMES]
network.publish(packages[:1])
measure_peer_share(install("earlier", NAMES[0]))
network.publish(packages)
measure_peer_share(install("peer", *NAMES, host="peer"))
run_shell("tc qdisc add dev uplink1 root tbf rate 20mbit burst 32kb latency 50ms")
start_sharing("--no-mdns", "--announce")
shares = {"hints": check_peer_share("hinted", "hints")}
result = install("stranger", NAMES[0], "--peers", "hints", host="stranger")
expect(result.returncode == 0 and "198.51.100.11" not in result.stdout and PEER_HOST not in result.stdout, "another home got a hint", result)
# The first probe for each mirror's hint is lost, so the download starts at the mirrors.
run_shell("nft -f -", "peer", "table ip loss { chain input { type filter hook input priority 0; udp dport != 5353 numgen inc mod 1000000 < 2 drop; }; }")
shares["late hints"] = check_peer_share("late", "hints")
start_sharing()
shares["mDNS"] = check_peer_share("browsing", "mdns")
# At this rate the download would last over 3 s, so it cannot end before the pause begins.
run_shell("tc qdisc add dev eth0 root tbf rate 100mbit burst 128kb latency 50ms", "peer")
with ThreadPoolExecutor() as executor:
    pause = executor.submit(pause_peer, read_byte_counts("peer")[1] + 100_000)
    shares["mDNS with a pause"] = check_peer_share("paused", "mdns")
    pause.result()
if KEEPS_RATE_LIMIT:
    run_shell("tc qdisc delete dev eth0 root", "peer")

yank_package(NAMES[1])
wait_until(lambda: "yanked" in install("probe", NAMES[1]).stdout)
start_sharing()
run_shell("ip link set uplink1 down")
yank_package(NAMES[2])
start_sharing()
for home in "new", "earlier":
    start = time.monotonic()
    result = install(home, NAMES[2], NAMES[3], "--peers", "mdns")
    print(f"offline install of {home}: {time.monotonic() - start:.1f} s: {result.stderr.strip()}")
    expect(measure_peer_share(result) == 1, "the peer did not deliver everything", result)
    expect(re.search(r"^warning: (?=.*yanked)(?=.* ago\))", result.stderr, re.MULTILINE), "no warning states the evidence's age", result)
result = install("new", NAMES[1], "--peers", "mdns")
expect(result.returncode and "is yanked" in result.stdout + result.stderr, "a yanked version was not refused", result)
result = install("unasked", NAMES[3])
expect(result.returncode == 4, "a client without --peers did not exit 4", result)

wait_until(lambda: "yanked" in install("later", NAMES[2], host="stranger").stdout)
result = install("later", NAMES[3], "--peers", "mdns")
expect(result.returncode == 4 and "this client has seen" in result.stdout + result.stderr, "older evidence was not refused", result)

# The log is reachable again, the mirrors are not, and the peer still lacks the second yank.
network.stop_nodes(*network.list_nodes("mirror"))
run_shell(f"ip link set uplink1 up; ip netns exec router1 ip neighbour flush {SERVER_ADDRESS}")
if not wait_until(can_reach_log):
    raise RuntimeError("the client has no route to the log")
result = install("confirmed", NAMES[2], "--peers", "mdns")
expect(result.returncode and "yank" in result.stdout + result.stderr, "the log's yank was not applied", result)
exit_with(0, f"ok: the peer delivered {', '.join(f'{share:.0%} by {method}' for method, share in shares.items())}, and served installs without the uplink")
