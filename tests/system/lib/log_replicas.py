"""Extends log_devnet with helpers that start, stop and add replicas, and append to them."""

import os
import re
import shutil
import signal
import subprocess

from log_devnet import *


def start_log(devnet):
    """Starts a devnet, stops every node but the replicas, and returns those."""
    devnet.start_network("--operators", 3)
    for node in devnet.nodes:
        if node.role != "log":
            node.stop_process()
    return devnet.replicas


def stop_replicas(replicas):
    for replica in replicas:
        replica.stop_process()


def start_replicas(replicas):
    for replica in replicas:
        replica.start_process()
    require(wait_until(lambda: all(replica.get_status() for replica in replicas), 30), "a replica does not listen")


def cut_off_replicas(replicas):
    """Resets the inbound connections of `replicas`, and pauses them so that they open none."""
    ports = ", ".join(replica.url.rpartition(":")[2] for replica in replicas)
    rules = f"table inet partition {{ chain input {{ type filter hook input priority 0; tcp dport {{ {ports} }} reject with tcp reset; }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    for replica in replicas:
        os.kill(replica.pid, signal.SIGSTOP)


def reconnect_replicas(replicas):
    subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
    for replica in replicas:
        os.kill(replica.pid, signal.SIGCONT)


def restore_founding_marker(replica):
    """Returns the key directory of `replica` to its state before the first start, as on a new machine."""
    for path in replica.directory.glob("founded-*"):
        path.unlink()
    (replica.directory / "founding").touch()


def append_advisory(replicas, publisher, version):
    """Returns the acknowledged leaf index of a yank of `version`."""
    submission = publisher.sign_advisory("stable", "package", version, True)

    def submit_once():
        return next((indexes for each in replicas if (indexes := append_submissions(each, [submission], 3)[1])), None)

    return require(wait_until(submit_once, 30), f"the yank of {version} was not acknowledged")[0]


def mount_disk(replica, size):
    """Moves the data of the stopped `replica` to a tmpfs of `size`."""
    original = replica.data_directory.rename(replica.directory / "original")
    replica.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", replica.data_directory], check=True)
    shutil.copytree(original, replica.data_directory, dirs_exist_ok=True)


def unmount_disks(replicas):
    for replica in replicas:
        subprocess.run(["umount", "--lazy", replica.data_directory], stderr=subprocess.DEVNULL, check=False)


def add_replica(devnet):
    new, keys = devnet.create_replica()
    key, cosigner_key, vrf_key = re.findall("[0-9a-f]{64}", keys)
    section = f'[[replicas]]\nid = {new.replica_id}\nurl = "{new.url}"\nkey = "{key}"\ncosigner_key = "{cosigner_key}"\nvrf_key = "{vrf_key}"\n\n'
    new.start_process()
    devnet.amend_replicas(lambda charter: charter.replace("[services]\n", section + "[services]\n"))
    devnet.replicas.append(new)
    devnet.wait_for_voters()
    devnet.wait_for_health()


def start_grown_log(devnet, replica_count):
    """Founds a log with three replicas, adds more up to `replica_count`, and returns all."""
    urls = [devnet.allocate_url() for _ in range(3)]
    options = [word for url in urls for word in ("--log", url)] + ["--scheduler", devnet.allocate_url(), "--mirror", devnet.allocate_url()]
    devnet.run_hearth("network", "create", "--origin", "example.invalid/log", "--directory", devnet.directory, *options)
    (devnet.directory / "nodes").mkdir()
    devnet.replicas = [Node("log", devnet.directory / f"log-{index}", url, replica_id=index) for index, url in enumerate(urls, 1)]
    devnet.nodes = list(devnet.replicas)
    for founder in devnet.replicas:
        founder.config_path.write_text(
            f'data_directory = "{founder.data_directory}"\nkey_file = "{founder.directory}/node.key"\n'
            f'listen = "{founder.url[7:]}"\ntrust_file = "{devnet.directory}/trust.toml"\n'
        )
    start_replicas(devnet.replicas)
    devnet.wait_for_health()
    for _ in range(replica_count - 3):
        add_replica(devnet)
    return devnet.replicas
