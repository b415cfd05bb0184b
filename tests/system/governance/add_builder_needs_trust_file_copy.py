#!/usr/bin/env python3
# CI: required
"""Promise: S17 (`add-builder` adds a machine), docs/operators.md (`trust_file` names the network's trust file).

Trigger: the directory has a configuration whose `trust_file` is a shared file elsewhere, as a provisioning tool writes it.
Expected: `operator add-builder` delegates to the directory's key, and keeps the configuration.
CONTROL=1 also puts a copy of the trust file in the directory.
"""

import shutil
from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, format_toml, summarize_result

network = Network(operator_count=3, mirror_count=1)
Path("machine").mkdir()
config = {"data_directory": "data", "key_file": "node.key", "slot_count": 1, "trust_file": str(Path("network/trust.toml").resolve())}
Path("machine/config.toml").write_text(format_toml(config))
if IS_CONTROL:
    shutil.copy("network/trust.toml", "machine")
result = network.run("operator", "add-builder", "machine", "--root-key", "network/keys/operator-1.key", check=False)
exit_with(int(result.returncode != 0), f"operator add-builder: {summarize_result(result)}")
