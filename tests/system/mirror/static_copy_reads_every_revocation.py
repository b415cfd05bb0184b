#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promises: B7 (colluders run many keys), B8, and a message's size follows its reader's needs (journal/message-sizes.md).
# Trigger: one colluder delegates 20,000 keys and revokes them. None of these keys signs a record. A new client installs one package
#   from a source that serves only a mirror's static files.
# Expected: the client reads under 1 MB, as it does without the revocations.
# Got: it reads every revocation of the log's history.
# CONTROL=1 delegates the keys and revokes none.
from colluder_network import ColluderNetwork
from core_network import DELEGATION, REVOCATION
from nacl.signing import SigningKey
from operator_network import IS_CONTROL, exit_with, summarize_result
from package_devnet import start_proxy

KEY_COUNT, MAX_READ_BYTES = 20_000, 1_000_000
response_sizes = []


def write_body(path, body, stream):
    response_sizes.append(len(body))
    stream.write(body)


network = ColluderNetwork()
network.accept_application()
keys = [SigningKey.generate() for _ in range(KEY_COUNT)]
for kind in (DELEGATION,) if IS_CONTROL else (DELEGATION, REVOCATION):
    network.append_submissions([network.sign_key_entry(kind, 0, key) for key in keys])
network.wait_for_mirror()
url = start_proxy(network.get_url("mirror-1"), lambda path, body: None if path.startswith("/v1/") else body, write_body=write_body)
network.init_client("client", "--no-mirrors", "--source", url)
result = network.run("install", "application", home="client", check=False)
read_bytes = sum(response_sizes)
exit_with(int(result.returncode != 0 or read_bytes > MAX_READ_BYTES), f"the install read {read_bytes} bytes, and gave {summarize_result(result)}")
