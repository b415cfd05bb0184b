#!/usr/bin/env python3
# CI: required
# Promise: O18 and O20 (an accepted loss copies the sources from the mirrors, and reports those that no source has), O23.
# Trigger: the replicas have offloaded a source. All but one lose their disks, and every `blob_store` is lost.
#   The mirrors run and have the source. The loss is accepted. The survivor's `offloaded/` is then deleted, as for any lost store.
# Expected: the log resumes, and a replica serves the source.
# CONTROL=1 deletes the survivor's `offloaded/` before the acceptance.
import shutil
import signal

import log_replicas as log
from losses_backups import wait_for_operator


def list_blob_ids(directory):
    return {path.name for path in directory.glob("blobs/*/[!.]*")}


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    replicas, mirrors, store = devnet.replicas, devnet.list_nodes("mirror"), devnet.work_directory / "store"
    survivor = replicas[0]
    earlier_ids = set().union(*(list_blob_ids(replica.data_directory) for replica in replicas))
    devnet.publish_package("tool", "--wait", "--timeout", 60, source_bytes=300_000, channel="stable")
    (source_id,) = set().union(*(list_blob_ids(replica.data_directory) for replica in replicas)) - earlier_ids
    source_path = f"/blobs/{source_id[:2]}/{source_id}"
    log.require(log.wait_until(lambda: all(source_id in list_blob_ids(node.data_directory) for node in replicas + mirrors), 70), "a node lacks the source")
    for node in devnet.nodes:
        if node.role != "mirror":
            node.stop_process(signal.SIGTERM)
    for replica in replicas:
        directory = store / str(replica.replica_id)
        directory.mkdir(parents=True)
        settings = replica.config_path.read_text().split("\n[options]")[0]
        replica.config_path.write_text(f'{settings}\n[options]\nblob_store = "{directory}"\nmax_local_blob_bytes = 100000\n')
    log.start_replicas(replicas)
    devnet.wait_for_health()
    log.require(log.wait_until(lambda: source_id not in list_blob_ids(survivor.data_directory), 70), "the source was not offloaded")

    log.stop_replicas(replicas)
    for path in list(store.glob("*/*")):
        shutil.rmtree(path)
    for replica in replicas[1:]:
        shutil.rmtree(replica.data_directory)
    if log.IS_CONTROL:
        shutil.rmtree(survivor.data_directory / "offloaded")
    log.start_replicas(replicas)
    wait_for_operator(survivor)
    result = devnet.accept_loss(survivor, check=False)
    print(result.stdout, result.stderr)
    has_resumed = bool(log.wait_until(lambda: all(replica.is_healthy() for replica in replicas), 20))
    print(f"the log resumed before the deletion of the stubs: {has_resumed}")
    survivor.stop_process(signal.SIGTERM)
    shutil.rmtree(survivor.data_directory / "offloaded", ignore_errors=True)
    log.start_replicas([survivor])
    if result.returncode != 0:
        wait_for_operator(survivor)
        devnet.accept_loss(survivor)

    def count_holders(nodes):
        return sum(log.send_request(node.url + source_path)[0] == 200 for node in nodes)

    is_restored = bool(log.wait_until(lambda: all(replica.is_healthy() for replica in replicas) and count_holders(replicas), 75, 1))
    return is_restored, (
        f"the acceptance exits {result.returncode}, and reports a missing source: {'could not be copied' in result.stdout + result.stderr}; "
        f"{sum(replica.is_healthy() for replica in replicas)} of {len(replicas)} replicas are healthy, {count_holders(replicas)} serve the source, "
        f"and {count_holders(mirrors)} of {len(mirrors)} mirrors do"
    )


log.run_case(check_promise)
