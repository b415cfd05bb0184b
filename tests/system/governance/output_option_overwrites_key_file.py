#!/usr/bin/env python3
# CI: required
"""Promise: bad input gets a clear error, and nothing is lost; O5 (a command replaces no key file).

Trigger: a curator passes the path of the only curator key as `--output` of `roster admit`, instead of as `--key` of `proposal sign`.
Expected: the key file keeps its content.
CONTROL=1 passes the path of a new file.
"""

from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, summarize_result

network = Network(mirror_count=1, operator_count=0)
key_path = Path("network/keys/curator.key")
content = key_path.read_bytes()
network.run("operator", "apply", "builder", "--name", "north-lab", "--root-key", "root.key")
result = network.run("roster", "admit", "north-lab.json", "--output", "proposal.json" if IS_CONTROL else key_path, check=False)
is_intact = key_path.read_bytes() == content
exit_with(int(not is_intact), f"is_intact = {is_intact}; {summarize_result(result)}")
