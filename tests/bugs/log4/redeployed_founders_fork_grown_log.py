#!/usr/bin/env python3
# Promise: O6; docs/recovery.md: "Once a replica holds an entry, a founder with no vote and no entry counts as a lost disk,
#   whatever its marker."
# Trigger: a log of three founders grows to five voters, and acknowledges a yank. In an outage of all five, the founders lose
#   their disks and are deployed again with their founding markers. Replicas 4 and 5 start first, and then the founders.
# Expected: the replicas wait for an operator, or serve the yank.
# Got: the founders start an empty log under the same network id, and acknowledge appends.
# CONTROL=1 omits the markers.
import re
import shutil

from lib import IS_CONTROL, Publisher, append_advisory, log_lib, run_case, start_replicas, stop_replicas, wait_until


def add_replica(devnet):
    new, keys = devnet.create_replica()
    key, cosigner_key, vrf_key = re.findall("[0-9a-f]{64}", keys)
    section = f'[[replicas]]\nid = {new.replica_id}\nurl = "{new.url}"\nkey = "{key}"\ncosigner_key = "{cosigner_key}"\nvrf_key = "{vrf_key}"\n\n'
    new.start_process()
    devnet.amend_replicas(lambda charter: charter.replace("[services]\n", section + "[services]\n"))
    devnet.replicas.append(new)
    devnet.wait_for_voters()
    devnet.wait_for_health()


def check_promise(devnet):
    urls = [devnet.allocate_url() for _ in range(3)]
    options = [word for url in urls for word in ("--log", url)] + ["--scheduler", devnet.allocate_url(), "--mirror", devnet.allocate_url()]
    devnet.run_hearth("network", "create", "--origin", "example.invalid/log", "--directory", devnet.directory, *options)
    (devnet.directory / "nodes").mkdir()
    devnet.replicas = [log_lib.Node("log", devnet.directory / f"log-{index}", url, replica_id=index) for index, url in enumerate(urls, 1)]
    devnet.nodes = list(devnet.replicas)
    for founder in devnet.replicas:
        founder.config_path.write_text(
            f'data_directory = "{founder.data_directory}"\nkey_file = "{founder.directory}/node.key"\n'
            f'listen = "{founder.url[7:]}"\ntrust_file = "{devnet.directory}/trust.toml"\n'
        )
    start_replicas(devnet.replicas)
    devnet.wait_for_health()
    add_replica(devnet)
    add_replica(devnet)
    replicas, publisher = devnet.replicas, Publisher(devnet)
    append_advisory(replicas, publisher, "before-the-loss")
    stop_replicas(replicas)
    for replica in replicas[:3]:
        shutil.rmtree(replica.data_directory)
        if not IS_CONTROL:
            (replica.directory / "founding").touch()
    for replica in replicas[3:]:
        replica.start_process()
    wait_until(lambda: all(replica.get_status() for replica in replicas[3:]), 5)
    start_replicas(replicas[:3])
    if not wait_until(replicas[0].is_healthy, 15):
        return True, f"replica 1 waits for {replicas[0].get_status()['waiting_for']}"
    has_yank = any(b"before-the-loss" in leaf for leaf in replicas[0].read_leaves())
    index = append_advisory(replicas[:3], publisher, "after-the-loss")
    print(*(replica.get_status() for replica in replicas), sep="\n")
    return has_yank, f"the founders resumed by themselves and acknowledged leaf {index}; they serve the earlier yank: {has_yank}"


run_case(check_promise)
