#!/usr/bin/env python3
# CI: required
# Promise: O9 (`fsck` "exits 3 for a problem"; docs/log.md: it "hashes every blob").
# Trigger: every read of one source blob of a stopped replica fails with EIO (injected by strace), as with a bad sector.
# Expected: `hearth fsck log` exits with a status other than 0.
# Got: it exits 0 and reports no problem.
# CONTROL=1 flips a bit of the blob instead.
import signal
import subprocess

from log_devnet import IS_CONTROL, flip_bit, require, run_case, wait_until


def check_promise(devnet):
    devnet.start_network()
    replica = devnet.replicas[0]
    blob = require(wait_until(lambda: next(replica.data_directory.glob("blobs/*/[0-9a-f]*"), None), 70), "replica 1 has no blob")
    replica.stop_process(signal.SIGTERM)
    trace, calls = devnet.work_directory / "trace", "read,readv,pread64,preadv,preadv2"
    prefix = ["strace", "-f", "-qq", "-o", trace, "-P", blob, "-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO"]
    if IS_CONTROL:
        prefix = []
        flip_bit(blob, blob.stat().st_size - 1)
    result = subprocess.run([*prefix, "hearth", "fsck", "log", "--config", replica.config_path], capture_output=True, text=True)
    require(IS_CONTROL or "INJECTED" in trace.read_text(), f"strace injected no error: {result.stderr}")
    return result.returncode != 0, f"fsck exits {result.returncode}: {result.stdout}"


run_case(check_promise)
