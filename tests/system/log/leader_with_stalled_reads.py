#!/usr/bin/env python3
# Promise: O1 ("Five replicas survive two failures"), L8 (checkpoints), B4; docs/recovery.md: a leader with a slow disk
#   gives up the leadership.
# Trigger: each disk read (pread64) of the log's leader takes 30 s, the default timeout of a SCSI command. Writes are fast.
# Expected: another replica leads, so a release of one package is installable within 45 s.
# Got: the leader stays, and produces no checkpoint. The package is accepted, and no mirror or client can verify that.
import os, subprocess, time
from partitioned_cluster import IS_CONTROL, SetupError, format_synthetic_package, publish_packages, require_status_zero, run_case


def check_stalled_reads(cluster):
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    leader = cluster.find_leader()
    follower = next(node for node in cluster.get_nodes("log") if node is not leader)
    injection = [] if IS_CONTROL else ["-e", "inject=pread64:delay_enter=30s"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(leader.process.pid), "-e", "trace=pread64", *injection])
    try:
        time.sleep(2)
        if tracer.poll() is not None:
            raise SetupError(f"strace exited with status {tracer.returncode}")
        start = time.time()
        while True:
            publish_status = publish_packages(cluster, format_synthetic_package("added", 1))[0]
            status, _, errors = cluster.run_command("install", "added")
            if status == 0 or time.time() > start + 45:
                break
            time.sleep(1)
        state = {name: follower.get_status().get(name) for name in ("leader_id", "log_size", "checkpoint_size")}
        return status == 0, (f"after {time.time() - start:.0f} s publish exits {publish_status} and install {status}; first leader {leader.name}, "
                             f"healthy {leader.is_healthy()}; a follower has {state}; {errors[:120]}")
    finally:
        tracer.kill()
        tracer.wait()


run_case(check_stalled_reads, operator_count=4, scheduler_count=1, mirror_count=3)
