#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B7 (colluders run many keys), B8 (200,000 installs an hour), L4 and L14 (the keys are within the limit and the quota).
# Trigger: 6 of the 40 colluders among 400 operators each delegate 65,000 keys and revoke them. None of these keys signs a record.
# Expected: the install of one unrelated package costs a mirror under 0.1 s of CPU, as it does without the revocations.
# Got: each bundle reads and decodes every revocation of the log's history.
# CONTROL=1 delegates the keys and revokes none.
import os
import time
from pathlib import Path

from colluder_network import ColluderNetwork
from core_network import DELEGATION, REVOCATION
from nacl.signing import SigningKey
from operator_network import IS_CONTROL, exit_with, summarize_result

ACTIVE_COLLUDER_COUNT, KEY_COUNT, INSTALL_COUNT, MAX_CPU_SECONDS = 6, 65_000, 5, 0.1

network = ColluderNetwork()
network.accept_application()


def read_mirror_cpu_seconds():
    fields = Path(f"/proc/{network.processes['mirror-1'].pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


for operator_id in range(ACTIVE_COLLUDER_COUNT):
    keys = [SigningKey.generate() for _ in range(KEY_COUNT)]
    for kind in (DELEGATION,) if IS_CONTROL else (DELEGATION, REVOCATION):
        network.append_submissions([network.sign_key_entry(kind, operator_id, key) for key in keys])
network.wait_for_mirror()
time.sleep(5)
cpu_seconds = []
for index in range(INSTALL_COUNT):
    # Any new entry ends the mirror's cached responses.
    network.append_submissions([network.sign_advisory("other", "probe", "1", False)])
    initial_seconds = read_mirror_cpu_seconds()
    if (result := network.install_application(f"client-{index}")).returncode:
        exit_with(1, f"the install gave {summarize_result(result)}")
    cpu_seconds.append(read_mirror_cpu_seconds() - initial_seconds)
median_seconds = sorted(cpu_seconds)[INSTALL_COUNT // 2]
exit_with(int(median_seconds > MAX_CPU_SECONDS), f"the median of {INSTALL_COUNT} installs of one package cost the mirror {median_seconds:.2f} s of CPU")
