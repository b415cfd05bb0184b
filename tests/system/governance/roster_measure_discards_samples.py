#!/usr/bin/env python3
# CI: required
"""Promise: O29 (`roster measure` proposes the delivered capacity); an ordinary fault may cost only time.

Trigger: 2 of 3 replicas are paused from the last second of a measurement for 45 s. The default measurement takes 24 hours.
Expected: the command waits for the log, and exits 0.
CONTROL=1 pauses 1 of 3 replicas.
"""

import signal
import subprocess
import time

from operator_network import HEARTH, IS_CONTROL, Network, create_package, exit_with

network = Network(mirror_count=1)
network.publish([create_package("example")])
command = [HEARTH, "--home", "homes/admin", "roster", "measure", "--duration", "5s", "--output", "measured.json"]
process = network.processes["measure-1"] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
first_line = process.stdout.readline()
if "Watching" not in first_line:
    raise RuntimeError(first_line)
time.sleep(4)
replicas = [network.processes[name] for name in ("log-1", "log-2")[: 1 if IS_CONTROL else 2]]
for replica in replicas:
    replica.send_signal(signal.SIGSTOP)
deadline = time.monotonic() + 45
while process.poll() is None and time.monotonic() < deadline:
    time.sleep(0.5)
for replica in replicas:
    replica.send_signal(signal.SIGCONT)
output = process.communicate(timeout=90)[0]
exit_with(int(process.returncode != 0), f"exit {process.returncode}: {' '.join(output.split())[:250]}")
