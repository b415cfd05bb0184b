#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise B10 (no trust in the fetch source).
# Trigger: a web server has a copy of a mirror, whose head lists 8,000 more governance leaves of 64 KiB each. They are all zeros.
# Expected: the client uses under 256 MiB, twice the limit of a bundle.
# Got: it reads all 500 MiB before it decodes the first leaf.
# CONTROL=1 leaves the head unchanged.
from hidden_advisories import update_checksum
from nginx_server import start_nginx
from package_devnet import *

LEAF_COUNT, LEAF_BYTES, FRAME_HEADER_BYTES, ENTRY_BYTES, MAX_RESIDENT_MIB = 8000, 0xFFFF, 10, 16, 256


def add_governance_leaves(evidence_directory):
    head, leaves_size = (evidence_directory / "head").read_bytes(), (evidence_directory / "leaves").stat().st_size
    # The length of `leaves` precedes the `Control` index, which has no run in a short log.
    prefix, separator, indexes = head.partition(struct.pack("<QI", leaves_size, 0))
    require(separator, "the head has another format")
    control_end = 4 + ENTRY_BYTES * struct.unpack_from("<I", indexes)[0]
    entries = list(struct.iter_unpack("<QQ", indexes[4:control_end]))
    genesis_key = min(entries, key=lambda entry: entry[1])[0]
    offsets = [leaves_size + FRAME_HEADER_BYTES + index * (FRAME_HEADER_BYTES + LEAF_BYTES) for index in range(LEAF_COUNT)]
    entries = sorted(entries + [(genesis_key, offset << 16 | LEAF_BYTES) for offset in offsets])
    os.truncate(evidence_directory / "leaves", offsets[-1] + LEAF_BYTES)
    body = prefix + struct.pack("<QII", offsets[-1] + LEAF_BYTES, 0, len(entries))
    body += b"".join(struct.pack("<QQ", *entry) for entry in entries) + indexes[control_end:]
    (evidence_directory / "head").write_bytes(update_checksum(head, body))


def check_case(network):
    network.start_network("--operators", 3)
    directory = Path(network.work_directory, "copy")
    network.stop_node("mirror-0", signal.SIGTERM)
    subprocess.run(["cp", "-a", network.get_data_directory("mirror-0"), directory], check=True)
    if not IS_CONTROL:
        add_governance_leaves(directory / "evidence")
    home = network.create_home("--no-mirrors", "--source", start_nginx(network, 9200, f"root {directory};"))
    _, status, usage = os.wait4(os.spawnlp(os.P_NOWAIT, "hearth", "hearth", "-q", "--home", home, "install", "hello"), 0)
    resident_mib = usage.ru_maxrss >> 10
    return resident_mib < MAX_RESIDENT_MIB, f"the install used {resident_mib} MiB, and exited with {os.waitstatus_to_exitcode(status)}"


run_case(check_case)
