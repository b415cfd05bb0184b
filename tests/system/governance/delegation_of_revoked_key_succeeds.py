#!/usr/bin/env python3
# CI: required
# Promise: C1 (exit 0 means success), O3, docs/log.md#admission (a delegation needs a new builder key).
# Trigger: plain use. An operator delegates a builder key, revokes it, and delegates it again to undo the revocation.
# Expected: the command is refused, as the log's admission rule says: "key ... is revoked".
# Got: it prints "Delegated to builder key ..." and exits 0. Nothing is logged, and the key stays revoked.
# CONTROL=1 delegates a new key after the revocation.
from log_devnet import IS_CONTROL, run_case

DELEGATION_ENTRY = 3


def check_promise(devnet):
    devnet.start_network()
    leader, root_key = devnet.find_leader(), devnet.directory / "keys/operator-0.key"
    key, new_key = (devnet.run_hearth("key", "generate", devnet.work_directory / name).stdout.strip() for name in ("old.key", "new.key"))
    for command in ("delegate", "revoke"):
        devnet.run_hearth("operator", command, key, "--root-key", root_key)
    log_size = len(leader.read_leaves())
    delegate = devnet.run_hearth("operator", "delegate", new_key if IS_CONTROL else key, "--root-key", root_key, check=False)
    delegation_count = sum(leaf[1] == DELEGATION_ENTRY for leaf in leader.read_leaves()[log_size:])
    return delegate.returncode != 0 or delegation_count > 0, (
        f"operator delegate exits {delegate.returncode} with {delegate.stdout.strip()!r}, and the log gained {delegation_count} delegations"
    )


run_case(check_promise)
