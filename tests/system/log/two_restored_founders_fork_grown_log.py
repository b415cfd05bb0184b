#!/usr/bin/env python3
# Promise: L1 and B2 (an acknowledged append survives the loss of a minority of disks), O6, L5.
# Trigger: a log of three replicas grows to five while founder 3 is stopped, and a release is published. Founder 1 is
#   then restored from a backup of before the growth, founder 2 gets an empty disk, and all three founders start.
#   Three of the five disks are intact, and replicas 4 and 5 run and are reachable throughout.
# Expected: the founders recover from replicas 4 and 5. If the growth is refused or waits, founder 3 is started for it.
# Got: they form a log of their own without the release, are healthy, and acknowledge another release 1.
#   With FAULT=empty both disks are empty. The founders then claim that a majority of the disks is lost and advise
#   --accept-data-loss, and the log stays down.
# CONTROL=1 keeps founder 3 running during the growth.
import os
import re
import shutil
import signal

import log_devnet
from log_devnet import IS_CONTROL, run_case, wait_until
from replica_proxy import wait_for_voters


def found_network(devnet):
    urls = [devnet.allocate_url() for _ in range(3)]
    options = [*(f"--log={url}" for url in urls), "--scheduler", devnet.allocate_url(), "--mirror", devnet.allocate_url()]
    devnet.run_hearth("network", "create", "--origin", "example.invalid/log", "--directory", devnet.directory, *options)
    key_paths = [path for path in (devnet.directory / "keys").iterdir() if "curator" not in path.name]
    os.environ["HEARTH_PUBLISHER_KEY_FILE"] = str(max(key_paths, key=lambda path: "staging" in path.name))
    (devnet.directory / "nodes").mkdir()
    for replica_id, url in enumerate(urls, 1):
        founder = log_devnet.Node("log", devnet.directory / f"log-{replica_id}", url, replica_id=replica_id)
        founder.config_path.write_text(
            f'data_directory = "{founder.data_directory}"\nkey_file = "{founder.directory}/node.key"\n'
            f'listen = "{url.removeprefix("http://")}"\ntrust_file = "{devnet.directory}/trust.toml"\n'
        )
        founder.start_process()
        devnet.nodes.append(founder)
    devnet.replicas = list(devnet.nodes)
    devnet.wait_for_health()


def add_replica(devnet):
    new, keys = devnet.create_replica()
    key, cosigner_key, vrf_key = re.findall("[0-9a-f]{64}", keys)
    section = f'[[replicas]]\nid = {new.replica_id}\nurl = "{new.url}"\nkey = "{key}"\ncosigner_key = "{cosigner_key}"\nvrf_key = "{vrf_key}"\n\n'
    new.start_process()

    def add_section(charter):
        return charter.replace("[services]\n", section + "[services]\n")

    try:
        devnet.amend_replicas(add_section)
    except log_devnet.SetupError as error:
        # The second refusal comes if the leader has not yet noticed that founder 3 is down.
        if not re.search(r"unsafe while replicas \{3\} are down|needs a majority; replica 3 at", str(error)):
            raise
        print(error)
        devnet.replicas[2].start_process()
        devnet.wait_for_health()
        (devnet.work_directory / "proposal").unlink()
        devnet.amend_replicas(add_section)
    is_voter = wait_until(lambda: new.replica_id in new.get_status().get("voter_ids", []), 20)
    if not is_voter and not devnet.replicas[2].is_running():
        print(f"replica {new.replica_id} does not become a voter while founder 3 is stopped")
        devnet.replicas[2].start_process()
    devnet.replicas.append(new)
    wait_for_voters(devnet, [replica for replica in devnet.replicas if replica.is_running()])


def list_releases(replica):
    return [leaf for leaf in replica.read_leaves() if leaf[1] == 7]


def check_promise(devnet):
    found_network(devnet)
    founders, backup_directory = list(devnet.replicas), devnet.work_directory / "backup"
    founders[0].stop_process(signal.SIGTERM)
    shutil.copytree(founders[0].data_directory, backup_directory)
    founders[0].start_process()
    devnet.wait_for_health()
    if not IS_CONTROL:
        founders[2].stop_process(signal.SIGTERM)
    for _ in range(2):
        add_replica(devnet)
    devnet.publish_package("first")
    (release,) = list_releases(devnet.find_leader())
    wait_until(lambda: all(list_releases(replica) for replica in devnet.replicas if replica.is_running()), 10)

    for founder in founders:
        founder.stop_process()
    for founder in founders[:2]:
        shutil.rmtree(founder.data_directory)
    if os.environ.get("FAULT") != "empty":
        shutil.copytree(backup_directory, founders[0].data_directory)
    for founder in founders:
        founder.start_process()
    if not wait_until(lambda: all(founder.is_healthy() for founder in founders), 45):
        return False, f"all five replicas run and three disks are intact, but replica 1 waits for {founders[0].get_status().get('waiting_for')}"
    publish = devnet.publish_package("second", check=False)
    has_release = release in list_releases(founders[0])
    return has_release, (
        f"the founders are healthy with voter_ids {founders[0].get_status()['voter_ids']}; they hold the acknowledged release 1: {has_release}; "
        f"the next publish exits {publish.returncode} with {publish.stdout.strip()!r}"
    )


run_case(check_promise)
