#!/usr/bin/env python3
# CI: required
"""Promise: bad input gets a clear error, and `add-builder` prints a command that starts the builder (docs/operators.md).

Trigger: the directory has another program's `config.toml`, which names no trust file.
Expected: `operator add-builder` refuses it. Got: it writes a private key there, logs a delegation, and exits 0.
CONTROL=1 uses an empty directory, for which the command writes a configuration.
"""

from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, summarize_result

network = Network(operator_count=3, mirror_count=1)
Path("machine").mkdir()
if not IS_CONTROL:
    Path("machine/config.toml").write_text("[build]\njobs = 4\n")
result = network.run("operator", "add-builder", "machine", "--root-key", "network/keys/operator-1.key", check=False)
is_unusable = result.returncode == 0 and "trust_file" not in Path("machine/config.toml").read_text()
exit_with(int(is_unusable), f"operator add-builder: {summarize_result(result)}")
