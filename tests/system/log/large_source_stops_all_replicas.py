#!/usr/bin/env python3
# CI: required
# Promise: L9 and L14 (one channel's load is limited by its quota, and delays only its own kind), O1.
# Trigger: a publisher publishes a source that exceeds the replicas' free space (here 30 MiB on disks of 24 MiB; the
#   limit is 64 GiB for each source, and their number is unlimited), while another channel appends small entries.
# Expected: the upload is refused, and the log keeps running.
# Got: the upload fills every disk, and the replicas exit with "the log's storage failed".
# CONTROL=1 publishes a source of 3 MiB.
import shutil
import subprocess
import threading
import time

from log_devnet import IS_CONTROL, Publisher, append_submissions, run_case


def check_promise(devnet):
    devnet.start_network()
    try:
        for replica in devnet.replicas:
            replica.stop_process()
            original = replica.data_directory.rename(replica.directory / "original")
            replica.data_directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m", "none", replica.data_directory], check=True)
            shutil.copytree(original, replica.data_directory, dirs_exist_ok=True)
            replica.start_process()
            devnet.wait_for_health()
        publisher = Publisher(devnet)
        options = {"source_bytes": (3 if IS_CONTROL else 30) << 20, "check": False}
        upload = threading.Thread(target=devnet.publish_package, args=["large"], kwargs=options)
        upload.start()
        for index in range(10_000):
            if not upload.is_alive():
                break
            submission = publisher.sign_advisory("stable", "other", str(index), False)
            any(append_submissions(replica, [submission], 2)[1] for replica in devnet.replicas)
            time.sleep(0.01)
        time.sleep(2)
        exited = [replica for replica in devnet.replicas if not replica.is_running()]
        print(*[replica.read_log_tail(2) for replica in exited[:1]])
        return not exited, f"{len(exited)} of 5 replicas exited during one `hearth publish`"
    finally:
        for replica in devnet.replicas:
            subprocess.run(["umount", "--lazy", replica.data_directory], stderr=subprocess.DEVNULL)


run_case(check_promise)
