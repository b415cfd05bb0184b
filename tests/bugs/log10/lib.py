"""Imports ../log4/lib.py as `log`, and adds helpers for amendments."""

import importlib.util
import re
import shutil
from pathlib import Path

SPEC = importlib.util.spec_from_file_location("log4_lib", Path(__file__).parent / "../log4/lib.py")
log = importlib.util.module_from_spec(SPEC)
SPEC.loader.exec_module(log)


def add_publisher_key(devnet):
    key = re.search("[0-9a-f]{64}", devnet.run_hearth("key", "generate", devnet.work_directory / "other.key").stdout)[0]
    charter, proposal = devnet.work_directory / "charter.toml", devnet.work_directory / "proposal"
    home = ("--home", devnet.work_directory / "new_home")
    charter.write_text(devnet.run_hearth(*home, "network", "show").stdout.replace("staging = [", f'staging = ["{key}", '))
    devnet.run_hearth(*home, "network", "propose", charter, "--output", proposal)
    devnet.run_hearth(*home, "proposal", "sign", proposal, "--key", devnet.directory / "keys/publisher.key")
    devnet.run_hearth(*home, "proposal", "submit", proposal)


def redeploy_founders(founders):
    for replica in founders:
        shutil.rmtree(replica.data_directory)
        (replica.directory / "founding").touch()
    log.start_replicas(founders)


def replace_replica(devnet, old):
    new, keys = devnet.create_replica()
    new.start_process()
    devnet.submit_replacement(old, new, keys)
    devnet.wait_for_voters()
    devnet.wait_for_health()
    return new


def acknowledges_append(replicas, publisher, version, timeout_seconds):
    submission = publisher.sign_advisory("stable", "package", version, True)
    return bool(log.wait_until(lambda: any(log.append_submissions(each, [submission], 3)[1] for each in replicas), timeout_seconds))
