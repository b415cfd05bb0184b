#!/usr/bin/env python3
# Promises B3 and V11 (an unconfirmed refusal is "not known", exit 4). K16 allows a stale refusal, but not a false one.
# Trigger: with `--no-mirrors`, the only source, a copy of a mirror, has one flipped bit in the index key of a binding in `evidence/head`.
# The package is accepted at its checkpoint.
# Expected: exit status 0 or 4.
# Got: exit status 3, which says that the package was pending at that checkpoint.
# CONTROL=1 flips no bit.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", 1))
    time.sleep(3)
    key = bytes.fromhex(re.search(r"action +(\w{16})", network.run_hearth("why", "tool").stdout)[1])
    damaged = f"{network.work_directory}/damaged"
    subprocess.run(["cp", "-a", network.get_data_directory("mirror-0"), damaged])
    head = open(f"{damaged}/evidence/head", "rb").read()
    require(key in head, "the head has no entry of the action")
    if not IS_CONTROL:
        open(f"{damaged}/evidence/head", "wb").write(head.replace(key, bytes([key[0] ^ 1]) + key[1:], 1))
    result = network.run_hearth("--home", network.create_home("--no-mirrors", "--source", damaged), "install", "tool")
    return result.returncode in (0, 4), f"install: exit status {result.returncode}: {format_output(result)}"


run_case(check_case)
