"""Exports the helpers of ../core12/lib.py, and adds an abandoned log."""

import importlib.util
import shutil
import signal
import time
from pathlib import Path

SPEC = importlib.util.spec_from_file_location("core12_lib", Path(__file__).parent / "../core12/lib.py")
core12_lib = importlib.util.module_from_spec(SPEC)
SPEC.loader.exec_module(core12_lib)
log = core12_lib.log


def __getattr__(name):
    return getattr(core12_lib, name)


def abandon_log(devnet, founders, added, publisher):
    """Pauses `added`, resumes `founders` from empty disks, and has them acknowledge a yank."""
    for replica in added:
        replica.process.send_signal(signal.SIGSTOP)
    log.stop_replicas(founders)
    for replica in founders:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(founders)
    devnet.run_hearth("replica", "declare-lost", "--accept-data-loss", "--data-directory", founders[0].data_directory)
    log.append_advisory(founders, publisher, "after-the-loss")
    devnet.replicas = list(founders)
    devnet.wait_for_health()
    # The founders exchange commit statements every second.
    time.sleep(3)


def serves_yank(replica):
    return replica.is_healthy() and b"after-the-loss" in log.send_request(replica.url + "/v1/entries?start=0")[1]
