#!/usr/bin/env python3
# CI: required
"""Promises: O8, O3.
Trigger: the three replicas are replaced one at a time, as docs/recovery.md describes. A client upgrades after each
replacement, so it has verified and stored every amendment. All mirrors of the trust file stay in use.
Expected: that client's commands follow the amendments.
Got: publish, yank, status, audit --log and network show dial only the replicas of the trust file, and exit 4. Nobody can
publish, yank, revoke a key or amend the charter again.
CONTROL=1 keeps the first replica.
"""
from concurrent.futures import ThreadPoolExecutor
from operator_network import *

network = Network()
packages = [create_package("library"), create_package("tool")]
network.publish(packages)
network.init_client("admin")
network.run("install", "library")
for replica_id in (3, 2) if IS_CONTROL else (3, 2, 1):
    network.replace_replica(replica_id, 7 - replica_id)
    time.sleep(2)
    network.run("upgrade")
del os.environ["HEARTH_TRUST_FILE"]
Path("recipes/all.toml").write_text(format_toml({"package": [*packages, create_package("added")]}))
commands = [["publish", "recipes", "--channel", "stable"], ["yank", "tool", "1", "-m", "broken", "--channel", "stable"], ["status"], ["audit", "--log"], ["network", "show"]]
results = ThreadPoolExecutor().map(lambda command: network.run(*command, check=False), commands)
failures = {command[0]: summarize_result(result) for command, result in zip(commands, results) if result.returncode}
exit_with(1 if failures else 0, f"failed commands: {list(failures)} {list(failures.values())[:1]}")
