#!/usr/bin/env python3
# Promise: L1 and B2 (an acknowledged append survives the loss of a minority of disks), O6 (a replica with an empty or
#   restored disk "releases no vote or answer before" it has recovered), L5.
# Trigger: a network is founded with one replica and grows to five by `network propose`. A release is published.
#   Replica 1 then loses its disk (with FAULT=backup: is restored from a backup of before the growth) and is started again.
# Expected: it recovers from its four peers, or answers nothing.
# Got: it takes the trust file's membership, itself alone, for the current one, elects itself and serves a second log.
#   `hearth status` reports no release, and another release 1 is acknowledged, which the four other replicas never get.
# CONTROL=1 empties the disk of replica 2 instead.
# FOUNDING_BINARY creates the network with another binary, and REPLICA_COUNT replaces five.
import os
import re
import shutil
import signal

from log_devnet import IS_CONTROL, Node, require, run_case, wait_until


def add_replica(devnet):
    new, keys = devnet.create_replica()
    key, cosigner_key, vrf_key = re.findall("[0-9a-f]{64}", keys)
    section = f'[[replicas]]\nid = {new.replica_id}\nurl = "{new.url}"\nkey = "{key}"\ncosigner_key = "{cosigner_key}"\nvrf_key = "{vrf_key}"\n\n'
    new.start_process()
    devnet.amend_replicas(lambda charter: charter.replace("[services]\n", section + "[services]\n"))
    devnet.replicas.append(new)
    devnet.wait_for_voters()
    devnet.wait_for_health()


def list_releases(replica):
    return [leaf for leaf in replica.read_leaves() if leaf[1] == 7]


def check_promise(devnet):
    url = devnet.allocate_url()
    created = devnet.run_hearth(
        "network", "create", "--origin", "example.invalid/log", "--directory", devnet.directory,
        "--log", url, "--scheduler", devnet.allocate_url(), "--mirror", devnet.allocate_url(), check=False,
        binary=os.environ.get("FOUNDING_BINARY", "hearth"),
    )  # fmt: skip
    if created.returncode == 2:
        return True, f"a network of one replica is refused: {created.stderr}"
    require(created.returncode == 0, created.stderr)
    key_paths = [path for path in (devnet.directory / "keys").iterdir() if "curator" not in path.name]
    os.environ["HEARTH_PUBLISHER_KEY_FILE"] = str(max(key_paths, key=lambda path: "staging" in path.name))
    (devnet.directory / "nodes").mkdir()
    founder = Node("log", devnet.directory / "log-1", url, replica_id=1)
    founder.config_path.write_text(
        f'data_directory = "{founder.data_directory}"\nkey_file = "{founder.directory}/node.key"\n'
        f'listen = "{url[7:]}"\ntrust_file = "{devnet.directory}/trust.toml"\n'
    )
    (founder.directory / "founding").touch()
    devnet.nodes, devnet.replicas = [founder], [founder]
    founder.start_process()
    devnet.wait_for_health()
    founder.stop_process(signal.SIGTERM)
    shutil.copytree(founder.data_directory, devnet.work_directory / "backup")
    founder.start_process()
    devnet.wait_for_health()
    for _ in range(int(os.environ.get("REPLICA_COUNT", "5")) - 1):
        add_replica(devnet)
    devnet.publish_package("first")

    victim = devnet.replicas[1] if IS_CONTROL else founder
    victim.stop_process()
    shutil.rmtree(victim.data_directory)
    if os.environ.get("FAULT") == "backup" and not IS_CONTROL:
        shutil.copytree(devnet.work_directory / "backup", victim.data_directory)
    victim.start_process()
    if not wait_until(victim.is_healthy, 30):
        return True, f"replica {victim.replica_id} answers nothing, and waits for {victim.get_status().get('waiting_for')}"
    status = devnet.run_hearth("status", "--channel", "staging", check=False)
    print(status.stdout, status.stderr)
    publish = devnet.publish_package("second", check=False)
    print(publish.stdout, publish.stderr)
    devnet.wait_for_health()
    last = devnet.replicas[-1]
    is_one_log = wait_until(lambda: list_releases(victim) == list_releases(last), 30)
    return bool(is_one_log), (
        f"replica {victim.replica_id} has voter_ids {victim.get_status()['voter_ids']} and replica 5 has {last.get_status()['voter_ids']}; "
        f"both are healthy; the second publish exits {publish.returncode}; they hold the same releases: {bool(is_one_log)}"
    )


run_case(check_promise)
