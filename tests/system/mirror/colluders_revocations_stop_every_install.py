#!/usr/bin/env python3
# CI: skipped, it is slow and needs 4 GB of temporary space
# Promises: B3 (an accepted result stays accepted), B7 (colluders run many keys), B8, L4 and L14 (every entry is within the limits and quotas).
# Trigger: 4 of the 40 colluders among 400 operators each delegate 65,000 keys and revoke them. After each revocation, one of the other 36
#   appends a subscription of 2 kB. No colluder signs a record.
# Expected: a new client still installs an accepted package.
# Got: each bundle reads every revocation, with the gaps of up to 2,048 bytes between them. That exceeds the 512 MiB that one assembly may
#   read, so every mirror refuses every bundle, permanently.
# CONTROL=1 appends the same entries, with all revocations before all subscriptions.
import struct

from colluder_network import COLLUDER_COUNT, ColluderNetwork
from core_network import DELEGATION, REVOCATION, encode_list
from harness import encode_string
from nacl.signing import SigningKey
from operator_network import IS_CONTROL, exit_with, summarize_result, wait_until

SUBSCRIPTION, DELEGATOR_COUNT, KEY_COUNT, BATCH_LENGTH = 4, 4, 65_000, 500

network = ColluderNetwork()
network.accept_application()
channels = encode_list(encode_string(f"{index:04}".ljust(59, "x")) for index in range(30))
keys = [(operator_id, SigningKey.generate()) for operator_id in range(DELEGATOR_COUNT) for _ in range(KEY_COUNT)]


def sign_subscription(index):
    operator_id = DELEGATOR_COUNT + index % (COLLUDER_COUNT - DELEGATOR_COUNT)
    return network.sign_submission(SUBSCRIPTION, "subscription", 1, struct.pack("<IQ", operator_id, index + 1) + channels, network.root_keys[operator_id])


def sign_delegation(index):
    return network.sign_key_entry(DELEGATION, *keys[index])


def sign_revocation(index):
    return network.sign_key_entry(REVOCATION, *keys[index])


def append_entries(*signers):
    """Appends one submission of each of `signers` for each key. Returns the number that the log admits, since a fix may refuse some."""
    admitted_count = 0
    for start in range(0, len(keys), BATCH_LENGTH):
        submissions = [sign(index) for index in range(start, start + BATCH_LENGTH) for sign in signers]
        results = wait_until(lambda submissions=submissions: network.try_append(submissions), 60)
        if results is None:
            raise RuntimeError("no replica answered an append within 60 s")
        admitted_count += sum(isinstance(each, int) for each in results)
    return admitted_count


entry_count = append_entries(sign_delegation)
entry_count += append_entries(sign_revocation) + append_entries(sign_subscription) if IS_CONTROL else append_entries(sign_revocation, sign_subscription)
result = network.install_application("second")
exit_with(int(result.returncode != 0), f"after {entry_count} entries of the colluders, a new client's install of the accepted package gave {summarize_result(result)}")
