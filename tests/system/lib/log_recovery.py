"""Helpers for amendments, backups, partitions and abandoned logs."""

import glob
import os
import re
import shutil
import signal
import subprocess
from unittest import mock

import log_replicas as log

# Whether a script may act as the operator who empties the directory of a replica that has stopped as a fork.
ALLOWS_RESET = not os.environ.get("WITHOUT_RESET")
FIRST_GROUP_ID = 20000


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
        log.restore_founding_marker(replica)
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


def is_forked(replica):
    return (replica.data_directory / "forked").exists()


def reset_if_forked(replica):
    """Starts `replica` with an empty directory if it has stopped as a fork, as its message says."""
    if is_forked(replica):
        replica.stop_process()
        shutil.rmtree(replica.data_directory)
        replica.start_process()


def abandon_log(devnet, founders, added, publisher):
    """Pauses `added`, resumes `founders` from empty disks, and has them acknowledge a yank."""
    for replica in added:
        replica.process.send_signal(signal.SIGSTOP)
    log.stop_replicas(founders)
    for replica in founders:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(founders)
    devnet.accept_loss(founders[0])
    log.append_advisory(founders, publisher, "after-the-loss")
    devnet.replicas = list(founders)
    devnet.wait_for_health()


def serves_yank(replica):
    return replica.is_healthy() and b"after-the-loss" in log.send_request(replica.url + "/v1/entries?start=0")[1]


def enable_partitions():
    """Gives each replica that starts later its own group id, by which nftables identifies its packets."""
    start_process = log.Node.start_process
    log.Node.start_process = lambda node: start_process(node, ("setpriv", "--keep-groups", f"--regid={FIRST_GROUP_ID + node.replica_id}"))


def set_partitions(*pairs):
    """Atomically replaces all partitions by one between the two lists of replicas in each of `pairs`."""
    rules = "add table inet partition; add chain inet partition output { type filter hook output priority 0; }; flush table inet partition\n"
    for senders, receivers in (*pairs, *map(reversed, pairs)):
        for sender in senders:
            for receiver in receivers:
                port = receiver.url.rpartition(":")[2]
                rules += f"add rule inet partition output meta skgid {FIRST_GROUP_ID + sender.replica_id} tcp dport {port} reject with tcp reset\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def back_up_replica(devnet, replica):
    replica.stop_process(signal.SIGTERM)
    shutil.copytree(replica.data_directory, replica.directory / "backup")
    replica.start_process()
    devnet.wait_for_health()


def restore_backup(replica):
    shutil.rmtree(replica.data_directory)
    shutil.copytree(replica.directory / "backup", replica.data_directory)


def serves_version(replica, version):
    return replica.is_healthy() and version.encode() in log.send_request(replica.url + "/v1/entries?start=0")[1]


def submit_missed_replacement(devnet, old, new, keys, lagging):
    """Replaces `old` as if the follower `lagging` failed between the leader's probe and the amendment, and leaves it stopped.
    Probes and heartbeats reach that follower, and packets as large as the amendment do not."""
    rule = f"tcp dport {lagging.url.rpartition(':')[2]} meta length > 512 drop"
    table = f"table inet amendment {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    devnet.submit_offered_replacement(old, new, keys, before_submission=lambda: subprocess.run(["nft", table], check=True))
    lagging.stop_process()
    subprocess.run(["nft", "delete table inet amendment"], check=True)
    segment_paths = lagging.data_directory.glob("raft/*.segment")
    log.require(all(new.url.encode() not in path.read_bytes() for path in segment_paths), f"replica {lagging.replica_id} has the amendment")


def finish_replacement(devnet, lagging):
    """Waits until the new replica is a voter, and leaves the stopped replica `lagging` with the disk that it has now.
    The leader may wait for that replica, so it runs meanwhile and is then restored."""
    shutil.rmtree(lagging.directory / "backup", ignore_errors=True)
    shutil.copytree(lagging.data_directory, lagging.directory / "backup")
    lagging.start_process()
    devnet.wait_for_voters()
    lagging.stop_process()
    restore_backup(lagging)


def wait_for_learner(leader, follower, new, publisher):
    """Returns once `follower` has acknowledged the entry that adds `new`, which has not started."""
    log.require(log.wait_until(lambda: new.url.encode() in log.send_request(follower.url + "/v1/members")[1], 30), "the follower does not list the new replica")
    index = log.append_advisory([leader], publisher, "after-the-amendment")
    log.require(log.wait_until(lambda: follower.get_status().get("log_size", 0) > index, 30), "the follower lags")


def declare_retired_replica(devnet, founders, new, publisher):
    """Finishes the replacement of the last of `founders` by `new`, which the second one misses. The first is restored from its backup.
    Those two then declare the retired founder lost while `new` is paused. Returns the result for `run_case`."""
    restored, lagging, retired = founders
    log.require(log.wait_until(lambda: new.get_status().get("voter_ids") == [restored.replica_id, lagging.replica_id, new.replica_id], 60), "the replacement did not finish")
    retired.stop_process()
    log.append_advisory([restored, new], publisher, "first-log")
    new.process.send_signal(signal.SIGSTOP)
    restored.stop_process()
    if not log.IS_CONTROL:
        restore_backup(restored)
    log.start_replicas([restored, lagging])
    devnet.run_hearth("replica", "declare-lost", retired.replica_id, "--data-directory", restored.data_directory, check=False)
    has_forked = acknowledges_append([restored, lagging], publisher, "second-log", 15)
    new.process.send_signal(signal.SIGCONT)
    has_ended = log.wait_until(lambda: is_forked(restored) or is_forked(lagging) or serves_version(restored, "first-log"), 30)
    return not has_forked, f"the founders acknowledged a yank without replica 4: {has_forked}; at its return they stopped or joined it: {bool(has_ended)}"


def start_mirror(devnet):
    """Starts the mirror of a log from `start_grown_log`."""
    url = re.search(r'mirror_urls = \[\s*"([^"]+)"', (devnet.directory / "trust.toml").read_text())[1]
    mirror = log.Node("mirror", devnet.directory / "mirror-1", url)
    mirror.config_path.write_text(
        f'data_directory = "{mirror.data_directory}"\nurl = "{url}"\n'
        f'listen = "{url.removeprefix("http://")}"\ntrust_file = "{devnet.directory}/trust.toml"\n'
    )
    mirror.start_process()
    devnet.nodes.append(mirror)
    return mirror


def wait_for_mirror(mirror, index):
    """Returns once the checkpoint of `mirror` covers leaf `index`."""

    def covers_leaf():
        status, head = log.send_request(mirror.url + "/evidence/head")
        return status == 200 and int(head[5:].split(b"\n")[1]) > index

    log.require(log.wait_until(covers_leaf, 60), f"the mirror lacks leaf {index}")


def wipe_replicas(replicas, present):
    """Stops `replicas`, and starts `present` with empty disks."""
    log.stop_replicas(replicas)
    for replica in present:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(present)


def accept_loss_with_earlier_clock(devnet, replica, *arguments):
    """Accepts a loss without the curator's counter, on a clock that is an hour behind. CONTROL=1 keeps the clock."""
    library = log.require(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed")[0]
    (devnet.directory / "keys/curator.key.last-epoch").unlink()
    clock = dict(LD_PRELOAD=library, FAKETIME="+0" if log.IS_CONTROL else "-1h", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_DISABLE_SHM="1", NO_FAKE_STAT="1")
    with mock.patch.dict(os.environ, clock):
        devnet.accept_loss(replica, *arguments)
