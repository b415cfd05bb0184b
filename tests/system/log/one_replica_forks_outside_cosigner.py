#!/usr/bin/env python3
# CI: skipped, it needs a package registry
# Needs: host network
# Needs: disk
# Promise: docs/threat-model.md: the replicas are trusted as a majority, and a policy can require outside cosigners.
# Trigger: aics-witness, a C2SP tlog-witness server, knows every replica's key for the origin, as docs/log.md#checkpoints says.
#   The key of `log-3` alone signs a larger tree with another root for it.
# Expected: the witness cosigns the log's real checkpoint afterwards.
# CONTROL=1 sends no forged checkpoint.
import atexit
import base64
import hashlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from core_network import MockedNetwork, read_key_file
from operator_network import IS_CONTROL, exit_with, fetch_url, send_request, wait_until

ORIGIN, WITNESS_ADDRESS = "example.org/hearth", "127.0.0.1:7800"


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def add_checkpoint(note):
    """Returns the witness's status and response for its first checkpoint."""
    return send_request(f"http://{WITNESS_ADDRESS}/add-checkpoint", b"old 0\n\n" + note)


def sign_fork(name):
    text = f"{ORIGIN}\n1000000\n{base64.b64encode(hashlib.sha256(b'fork').digest()).decode()}\n".encode()
    key_id = bytes.fromhex(network.fetch_replica_status(name)["verifier_key"].split("+")[1])
    signature = read_key_file(f"network/{name}/node.key").sign(text).signature
    return text + f"\n— {ORIGIN} {base64.b64encode(key_id + signature).decode()}\n".encode()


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
run_command(witness, "init", "--name", "witness.example.org/hearth")
for name in network.replicas:
    run_command(witness, "add-log", "--origin", ORIGIN, "--vkey", network.fetch_replica_status(name)["verifier_key"])
atexit.register(subprocess.Popen([witness, "serve", "--listen", WITNESS_ADDRESS], stderr=subprocess.DEVNULL).kill)
if not wait_until(lambda: fetch_url(f"http://{WITNESS_ADDRESS}/healthz")[0] == 200):
    raise RuntimeError("the witness does not start")

fork_status = None if IS_CONTROL else add_checkpoint(sign_fork("log-3"))[0]
status, body = add_checkpoint(fetch_url(network.get_url("log-1") + "/checkpoint")[1])
exit_with(int(status != 200), f"the witness answers {fork_status} to the fork, and then {status} to the real checkpoint: {body[:40]!r}")
