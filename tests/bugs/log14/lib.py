"""Exports the helpers of ../core13/lib.py, and adds partitions between replicas."""

import importlib.util
import shutil
import signal
import subprocess
from pathlib import Path

SPEC = importlib.util.spec_from_file_location("core13_lib", Path(__file__).parent / "../core13/lib.py")
core13_lib = importlib.util.module_from_spec(SPEC)
SPEC.loader.exec_module(core13_lib)
log = core13_lib.log
FIRST_GROUP_ID = 20000


def __getattr__(name):
    return getattr(core13_lib, name)


def enable_partitions():
    """Gives each replica that starts later its own group id, by which nftables identifies its packets."""
    start_process = log.log_lib.Node.start_process
    log.log_lib.Node.start_process = lambda node: start_process(node, ("setpriv", "--keep-groups", f"--regid={FIRST_GROUP_ID + node.replica_id}"))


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
    has_forked = core13_lib.acknowledges_append([restored, lagging], publisher, "second-log", 15)
    new.process.send_signal(signal.SIGCONT)
    has_ended = log.wait_until(lambda: core13_lib.is_forked(restored) or core13_lib.is_forked(lagging) or serves_version(restored, "first-log"), 30)
    return not has_forked, f"the founders acknowledged a yank without replica 4: {has_forked}; at its return they stopped or joined it: {bool(has_ended)}"
