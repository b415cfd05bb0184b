#!/usr/bin/env python3
# Tier: timed
# CI: required
"""Promise: O1 (five replicas survive two failures).
Trigger: the name servers do not answer for the host name of one replica of five. The resolver has glibc's default
timeouts and three name servers.
Expected: `network show`, `status` and `operator subscribe` usually return at once, as with 4ae497b.
Got: each has its result at once, and then waits for the abandoned lookup of its request for an attestation.
CONTROL=1 keeps the name in /etc/hosts. The replica is stopped in both cases.
"""

import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from operator_network import IS_CONTROL, Network, create_package, exit_with

if "--unshared" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, sys.argv[0], "--unshared"])


def mount_file(path, text):
    with tempfile.NamedTemporaryFile("w") as file:
        file.write(text)
        file.flush()
        subprocess.run(["mount", "--bind", file.name, path], check=True)


class NamedNetwork(Network):
    def get_url(self, name):
        url = super().get_url(name)
        return url.replace("127.0.0.1", "log5.test") if name == "log-5" else url


def measure_command(command):
    start_time = time.monotonic()
    network.run(*command.split(), check=False, timeout=200)
    return round(time.monotonic() - start_time, 1)


os.environ["no_proxy"] = os.environ["NO_PROXY"] = "log5.test"
name_server = socket.socket(type=socket.SOCK_DGRAM)
name_server.bind(("0.0.0.0", 53))
mount_file("/etc/resolv.conf", "".join(f"nameserver 127.0.0.{number}\n" for number in (1, 2, 3)))
mount_file("/etc/nsswitch.conf", "hosts: files dns\n")
mount_file("/etc/hosts", "127.0.0.1 localhost log5.test\n")
network = NamedNetwork(replica_count=5, mirror_count=1, operator_count=3)
network.publish([create_package("tool")])
network.stop_nodes("log-5")
time.sleep(5)
network.run("network", "show")
if not IS_CONTROL:
    with open("/etc/hosts", "w") as hosts_file:
        hosts_file.write("127.0.0.1 localhost\n")
commands = {
    "network show": "network show",
    "status": "status --channel stable",
    "operator subscribe": "operator subscribe stable --root-key network/keys/operator-1.key",
}
# A read starts at a random replica, so one run in five is slow with 4ae497b too.
with ThreadPoolExecutor(24) as pool:
    futures = {name: [pool.submit(measure_command, command) for _ in range(8)] for name, command in commands.items()}
durations = {name: sorted(future.result() for future in items) for name, items in futures.items()}
exit_with(int(any(items[0] > 10 for items in durations.values())), f"seconds for each run: {durations}")
