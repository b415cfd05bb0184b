#!/usr/bin/env python3
# CI: skipped, it needs a package registry
# Needs: host network
# Needs: disk
# Promise: docs/threat-model.md: the replicas are trusted as a majority, and a policy can require outside cosigners.
# Trigger: aics-witness, a C2SP tlog-witness server, knows the keys for the origin that docs/log.md#checkpoints names.
#   The key of `log-3` alone signs a larger tree with another root for it.
# Expected: the witness refuses that, and cosigns the log's real checkpoint afterwards.
# CONTROL=1 sends no forged checkpoint.
import atexit
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from core_network import MockedNetwork
from operator_network import IS_CONTROL, exit_with, fetch_url, wait_until
from outside_cosigner import ORIGIN, WITNESS_ADDRESS, WITNESS_NAME, configure_cosigner, cosigns_append, submit_fork


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


if len(sys.argv) == 1:
    # Only the installation uses the host's network. aics-witness needs Python 3.12.
    with tempfile.TemporaryDirectory() as directory:
        prefix = f"{directory}/python"
        if sys.version_info >= (3, 12):
            run_command(sys.executable, "-m", "venv", prefix)
        else:
            run_command("micromamba", "create", "--quiet", "--yes", "--prefix", prefix, "--channel", "conda-forge", "python=3.12", "pip")
        run_command(f"{prefix}/bin/pip", "install", "--quiet", "--root-user-action=ignore", "aics-witness==0.1.0")
        sys.exit(subprocess.call([Path(__file__).parents[2] / "runner/isolate", __file__, f"{prefix}/bin/aics-witness"]))

witness, network = sys.argv[1], MockedNetwork(has_mirror=False)
os.environ["AICS_WITNESS_CONFIG"] = os.path.abspath("witness/witness.json")
output = subprocess.check_output([witness, "init", "--name", WITNESS_NAME], text=True)
for key in network.run_json("network", "verifier-keys"):
    run_command(witness, "add-log", "--origin", ORIGIN, "--vkey", key)
atexit.register(subprocess.Popen([witness, "serve", "--listen", WITNESS_ADDRESS], stderr=subprocess.DEVNULL).kill)
if not wait_until(lambda: fetch_url(f"http://{WITNESS_ADDRESS}/healthz")[0] == 200):
    raise RuntimeError("the witness does not start")

fork_status = None if IS_CONTROL else submit_fork(network, "log-3")
configure_cosigner(network, re.findall(re.escape(WITNESS_NAME) + r"\+\S+", output)[-1])
is_cosigned = cosigns_append(network)
exit_with(int(fork_status == 200 or not is_cosigned), f"the witness answers {fork_status} to the fork, and then cosigns the real log: {is_cosigned}")
