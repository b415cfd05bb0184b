#!/usr/bin/env python3
# Promise O9: `fsck` checks a mirror's whole directory, and exits 3 for a problem.
# Trigger: a stopped mirror has lost every blob file, or its evidence/head.
# Expected: exit status 3 in both cases.
# Got: exit status 0, although nothing installs from the directory.
# CONTROL=1 truncates the same files instead of deleting them.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    time.sleep(2)
    network.stop_node("mirror-0", signal.SIGTERM)
    network.stop_node("mirror-1", signal.SIGTERM)
    results = {}
    for name, pattern in [("mirror-0", "blobs/*/*"), ("mirror-1", "evidence/head")]:
        directory = network.get_data_directory(name)
        install_package = lambda: network.install_in_new_home("hello", "--source", directory, "--no-mirrors").returncode
        require(install_package() == 0, "the intact directory is not a complete source")
        for path in glob.glob(f"{directory}/{pattern}"):
            os.truncate(path, 10) if IS_CONTROL else os.remove(path)
        require(install_package() != 0, "the damage has no effect")
        result = network.run_hearth("fsck", "mirror", "--config", network.get_config_path(name))
        log_message(get_last_line(result))
        results[pattern] = result.returncode
    return set(results.values()) == {3}, f"exit status of fsck by damaged files: {results}"


run_case(check_case)
