#!/usr/bin/env python3
# CI: required
"""Promise: O29 (`roster measure` proposes the capacity that each operator delivered).

Trigger: the curators add a second scheduler while `roster measure` runs. It is not started.
Expected: the command asks that scheduler too, and skips the samples that lack its machines.
CONTROL=1 adds no scheduler, and expects no skipped sample.
"""

import subprocess

from operator_network import HEARTH, IS_CONTROL, Network, exit_with

network = Network(mirror_count=1, operator_count=0)
scheduler = {"url": network.get_url("scheduler-2"), "key": network.create_node("scheduler-2")}
command = [HEARTH, "--home", "homes/curator", "roster", "measure", "--duration", "30s", "--output", "measured.json"]
process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
if "Watching the fleet" not in (first_line := process.stdout.readline()):
    raise RuntimeError(f"roster measure: {first_line}")
if not IS_CONTROL:
    network.amend_charter(lambda charter: charter["services"]["schedulers"].append(scheduler))
output = process.communicate(timeout=150)[0]
has_asked = f"scheduler {scheduler['url']} does not report its machines" in output
exit_with(int(has_asked == IS_CONTROL), f"roster measure has asked the new scheduler: {has_asked}; {output[-300:]!r}")
