#!/usr/bin/env python3
# CI: required
"""Promise: O22 (with `--accept-missing-blobs`, a backup lists the blobs that have no intact copy, and succeeds).

Trigger: every read of one source on the disk of a crashed replica fails with EIO (injected by strace), as with a bad sector.
Expected: `replica backup --accept-missing-blobs` exits 0, and the backup can be restored.
CONTROL=1 flips a bit of the blob instead.
"""

import shutil
import signal
from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, summarize_result, wait_until

network = Network(mirror_count=1)
Path("recipes/sources/example").mkdir(parents=True)
Path("recipes/sources/example/file").write_text("example\n" * 100)
network.publish([{"name": "example", "version": "1", "import": {"path": "sources/example"}}], wait_seconds=0)
blob = wait_until(lambda: next((network.directory / "network/log-1/data").glob("blobs/*/[0-9a-f]*"), None), 70)
if not blob:
    raise RuntimeError("replica 1 has no blob")
options = ("--config", "network/log-1/config.toml", "--accept-missing-blobs")
for directory in ("first-backup", "backup"):
    Path(directory).mkdir()
# This waits until the replica has saved its committed position.
network.run("replica", "backup", "first-backup", *options)
network.stop_nodes("log-1", signal_number=signal.SIGKILL)
calls = "read,readv,pread64,preadv,preadv2"
prefix = ["strace", "-f", "-qq", "-o", "trace", "-P", blob, "-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO"]
if IS_CONTROL:
    prefix, content = [], bytearray(blob.read_bytes())
    content[-1] ^= 1
    blob.write_bytes(content)
backup = network.run("replica", "backup", "backup", *options, prefix=prefix, check=False)
if not IS_CONTROL and "INJECTED" not in Path("trace").read_text():
    raise RuntimeError(f"strace injected no error: {summarize_result(backup)}")
shutil.rmtree("network/log-1/data")
restore = network.run("replica", "restore", "backup", *options, check=False)
exit_with(int(bool(backup.returncode or restore.returncode)), f"backup: {summarize_result(backup)}; restore: {summarize_result(restore)}")
