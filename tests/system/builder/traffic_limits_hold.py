#!/usr/bin/env python3
# CI: required
# Tier: timed
# Promise: a builder keeps its owner's rates within 10% and loses no run to them. It takes no run at its monthly limit, even after a restart.
# Trigger: one of three builders, all of whose votes are needed, is behind a NAT with limits. It downloads sources, and alone uploads outputs.
# Expected: its interface carries the rates. At the monthly limit its status gives the reason, and a higher limit lets it finish the release.
# RATE_MBIT changes the download rate. The upload rate is half of it, and at least 1 Mbit/s.
import os, random, signal, time
from pathlib import Path

from home_network import HomeNetwork, create_home, read_byte_counts
from operator_network import create_package, exit_with, wait_until

DOWNLOAD_RATE = float(os.environ.get("RATE_MBIT", 20)) * 125_000
UPLOAD_RATE = max(DOWNLOAD_RATE / 2, 125_000)
# The socket buffers fill at once, so a low rate needs a longer window.
WINDOW_SECONDS = max(8, 10e6 / DOWNLOAD_RATE)
TRANSFER_SECONDS, PACKAGE_COUNT = 2.5 * WINDOW_SECONDS, 4
BUILDER = "builder-3"


def restart_builder(signal_number=signal.SIGTERM, **limits):
    network.stop_nodes(BUILDER, signal_number=signal_number)
    network.update_config(BUILDER, **limits)
    network.start_process(BUILDER, "laptop", "node", "builder", "--config", f"network/{BUILDER}/config.toml")
    if not wait_until(lambda: run_control("status", check=False).returncode == 0):
        exit_with(1, f"FAIL: the builder did not start: {network.read_log(BUILDER, 1)}")


def run_control(*arguments, **options):
    return network.run("builder", "--config", f"network/{BUILDER}/config.toml", *arguments, **options)


def get_status():
    return network.run_json("builder", "--config", f"network/{BUILDER}/config.toml", "status")


def check_rate(direction_index, limit, is_finished):
    """Returns the highest rate of any window until is_finished(), as a share of `limit`."""
    samples = []

    def add_sample():
        samples.append((time.monotonic(), read_byte_counts("laptop")[direction_index], time.monotonic()))
        return is_finished()

    if not wait_until(add_sample, 10 * TRANSFER_SECONDS):
        exit_with(1, f"FAIL: the transfers did not finish: {get_status()}")
    share = max((end[1] - start[1]) / max(end[2] - start[0], WINDOW_SECONDS) / limit
                for start in samples for end in samples if end[0] > start[0])
    print(f"{(samples[-1][1] - samples[0][1]) / limit:.1f} s of traffic in {samples[-1][0] - samples[0][0]:.1f} s, at most {share:.3f} of the limit")
    if not 0.9 <= share <= 1.1:
        exit_with(1, f"FAIL: the {('download', 'upload')[direction_index]} rate was {share:.2f} times its limit")
    return share


def has_completed(run_count):
    status = get_status()
    return status["completed_run_count"] >= run_count and status["unpublished_record_count"] == 0


def create_imports(version):
    Path("recipes/sources").mkdir(parents=True, exist_ok=True)
    for index in range(PACKAGE_COUNT):
        Path(f"recipes/sources/{index}").write_bytes(random.randbytes(int(DOWNLOAD_RATE * TRANSFER_SECONDS / PACKAGE_COUNT)))
    return [{"name": f"source-{index}", "version": version, "import": {"path": f"sources/{index}"}} for index in range(PACKAGE_COUNT)]


network = HomeNetwork(operator_count=3, slot_count=PACKAGE_COUNT)
create_home(1, "laptop")
restart_builder(max_download_rate=f"{DOWNLOAD_RATE / 125_000} Mbit/s", max_upload_rate=f"{UPLOAD_RATE / 1e6} MB/s", max_monthly_bytes="1 TB")
imports = create_imports("1")
network.publish(imports, wait_seconds=0)
download_share = check_rate(0, DOWNLOAD_RATE, lambda: has_completed(PACKAGE_COUNT))

network.stop_nodes("builder-1", "builder-2")
output_bytes = int(UPLOAD_RATE * TRANSFER_SECONDS / PACKAGE_COUNT)
packages = imports + [create_package(f"output-{index}", synthetic={"output_bytes": output_bytes}) for index in range(PACKAGE_COUNT)]
network.publish(packages, wait_seconds=0)
upload_share = check_rate(1, UPLOAD_RATE, lambda: has_completed(2 * PACKAGE_COUNT))
network.start_nodes("builder-1", "builder-2")
status, interface_bytes = get_status(), sum(read_byte_counts("laptop"))
if status["abandoned_run_count"] or not 0.9 <= status["monthly_bytes"] / interface_bytes <= 1.1:
    exit_with(1, f"FAIL: the interface carried {interface_bytes} bytes, and the status is {status}")

# The next release takes the builder beyond its limit.
max_bytes = status["monthly_bytes"] + int(DOWNLOAD_RATE * TRANSFER_SECONDS / 2)
restart_builder(max_download_rate=None, max_upload_rate=None, max_monthly_bytes=max_bytes)
packages[:PACKAGE_COUNT] = create_imports("2")
network.publish(packages, wait_seconds=0)
if not wait_until(lambda: "max_monthly_bytes" in run_control("status").stdout, 60):
    exit_with(1, f"FAIL: the status does not name the limit of {max_bytes} bytes: {get_status()}")
network.publish([*packages, create_package("last")], wait_seconds=0)
restart_builder()
# A drain returns only after a scheduler has answered a later poll.
run_control("drain", "--timeout", 60)
run_control("resume")
status = get_status()
if status["completed_run_count"] or "max_monthly_bytes" not in (status["restriction"] or ""):
    exit_with(1, f"FAIL: the limit did not survive a restart: {status}")
restart_builder(signal.SIGKILL, max_monthly_bytes="1 TB")
if get_status()["monthly_bytes"] < max_bytes:
    exit_with(1, f"FAIL: a crash lost the count: {get_status()}")
network.publish([*packages, create_package("last")])
exit_with(0, f"ok: the rates were {download_share:.3f} and {upload_share:.3f} of their limits, and the monthly limit held")
