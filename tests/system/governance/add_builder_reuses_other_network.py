#!/usr/bin/env python3
# CI: required
"""Promise: S17 (`add-builder` adds a machine); bad input gets a clear error.

Trigger: `operator add-builder` names a directory that holds a builder of another network. `operator apply` refuses that.
Expected: it fails, or the directory then has this network's trust file.
CONTROL=1 names a new directory.
"""

from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, summarize_result

network = Network(mirror_count=1, operator_count=1)
network.run("network", "create", "--origin", "example.org/other", "--directory", "other", "--scheduler=http://127.0.0.1:8201",
            "--mirror=http://127.0.0.1:8301", *(f"--log=http://127.0.0.1:810{number}" for number in (1, 2, 3)))
if not IS_CONTROL:
    network.run("operator", "apply", "builder", "--name", "north-lab", "--root-key", "root.key", "--trust-file", "other/trust.toml")
result = network.run("operator", "add-builder", "builder", "--root-key", "network/keys/operator-1.key", check=False)
is_own_network = Path("builder/trust.toml").read_text() == Path("network/trust.toml").read_text()
exit_with(int(result.returncode == 0 and not is_own_network), f"is_own_network = {is_own_network}; {summarize_result(result)}")
