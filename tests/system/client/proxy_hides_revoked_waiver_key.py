#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: C20 (a waiver for a new variant needs an unrevoked key), and docs/threat-model.md: the network is trusted for nothing.
# Trigger: the builder key of a waived variant is revoked. The client's first source is a copy of a mirror from before the revocation,
#   and its `http_proxy`, which has no key, empties each response to `POST /v1/revoked-keys`.
# Expected: `install` does not install the variant that the revoked key signed.
# CONTROL=1 leaves the responses unchanged.
import shutil
import subprocess
import time
from pathlib import Path

from answers_network import ProxiedNetwork
from core_network import ClientProxy, encode_list
from operator_network import IS_CONTROL, create_package, exit_with, summarize_result, wait_until

network = ProxiedNetwork(mirror_count=1, operator_count=3)
synthetic = {"nondeterminism_probability": 1.0, "nondeterminism_kind": "unique"}
network.publish([create_package("tool", synthetic=synthetic, skip_serial=True)], check=False)
Path("policy.toml").write_text(f'[[waivers]]\nroot_key = "{network.operators[0]["root_key"]}"\n')
network.init_client("earlier-user", "--policy", "policy.toml")
if not wait_until(lambda: network.run("install", "tool", home="earlier-user", check=False).returncode == 0, 40, 1):
    raise RuntimeError("the waived install fails for 40 s")
if "waived" not in network.run("list", "--all", home="earlier-user").stdout:
    raise RuntimeError("the package is not waived")
builder_key = network.run_json("export", "tool", home="earlier-user")["predicate"]["runDetails"]["byproducts"][0]["annotations"]["key"]
revoked_output = network.run_json("list", "--all", home="earlier-user")[0]["output"]["id"]
time.sleep(3)
shutil.copy("network/mirror-1/data/evidence/head", "head")
subprocess.run(["cp", "-a", "network/mirror-1/data", "mirror-copy"], stderr=subprocess.DEVNULL)
shutil.move("head", "mirror-copy/evidence/head")
network.run("operator", "--root-key", "network/keys/operator-1.key", "revoke", builder_key)
time.sleep(35)

proxy = ClientProxy()
if not IS_CONTROL:
    proxy.routes["/v1/revoked-keys"] = lambda request_body, response_body: encode_list([])
network.init_client("user", "--policy", "policy.toml", "--source", network.directory / "mirror-copy")
result = network.run("install", "tool", home="user", check=False, prefix=proxy.COMMAND_PREFIX)
print(result.stdout, result.stderr)
has_revoked_variant = result.returncode == 0 and revoked_output in network.run("--json", "list", "--all", home="user").stdout
exit_with(
    int(has_revoked_variant),
    f"35 s after the revocation, `install` gives {summarize_result(result)}; the revoked key's variant is installed: {has_revoked_variant}; "
    f"a message mentions a revocation: {'revo' in result.stdout + result.stderr}",
)
