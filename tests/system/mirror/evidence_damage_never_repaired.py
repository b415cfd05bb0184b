#!/usr/bin/env python3
# Promises M10 and B3: damaged evidence files are rebuilt from the log, and no query denies an accepted result.
# Trigger: one 4 KiB block of an index run (evidence/index/ID) reads as zeros on one running mirror of three.
# Expected: the mirror rebuilds its evidence within 60 s of requests that read the damage.
# Got: it omits the log entries of that block from its bundles until its next restart, and stays healthy. Accepted
# packages cannot be installed from it, nor from a cache that has all three mirrors as upstream servers.
# CONTROL=1 leaves the file intact.
from mirror_devnet import *

PACKAGE_COUNT, BLOCK_BYTES, BINDING_TAG = 2100, 4096, 14


def read_entries(path):
    """Returns the entries of an index run, without its directory and any checksums."""
    run = open(path, "rb").read()
    for table_size in (4 << bit_count for bit_count in range(20)):
        end = table_size + 4 + 16 * int.from_bytes(run[table_size:table_size + 4], "little")
        if len(run) in (end, end + table_size):
            return run[table_size + 4:end]
    raise SetupError(f"{path} is not an index run")


def find_binding_run(evidence_directory):
    """Returns the path of the index run whose last entry locates a `Binding` leaf."""
    leaves = open(f"{evidence_directory}/leaves", "rb").read()
    for path in glob.glob(f"{evidence_directory}/index/*"):
        offset = int.from_bytes(read_entries(path)[-6:], "little")
        if leaves[offset + 1] == BINDING_TAG:
            return path
    raise SetupError("the index of bindings has no run")


def check_case(network):
    network.start_network()
    names = [f"package-{index}" for index in range(PACKAGE_COUNT)]
    network.publish_release("".join(format_synthetic_package(name, "1", 100) for name in names), timeout_seconds=200)
    require(wait_until(lambda: len({network.get_evidence_size(name) for name in network.list_nodes("mirror")}) == 1, 20), "a mirror lags")
    cache = network.add_node("cache", 9200, trust_file=network.trust_file)
    network.wait_for_health([cache])
    path = find_binding_run(network.get_data_directory("mirror-0") + "/evidence")
    if not IS_CONTROL:
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes(BLOCK_BYTES), 2 * BLOCK_BYTES)
    install_from = lambda name: network.install_in_new_home(*names[:100], "--source", network.urls[name], "--no-mirrors")
    has_held = wait_until(lambda: install_from("mirror-0").returncode == 0, 60, 3)
    direct, cached = install_from("mirror-0"), install_from(cache)
    log_message(get_last_line(direct))
    return has_held, (f"install of accepted packages exits {direct.returncode} from the mirror, and {cached.returncode} from the cache; "
                      f"the mirror's /health answers {network.get_health('mirror-0')}")


run_case(check_case)
