#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M5 and M8, and docs/blobs.md: an unreadable file is kept until a verified copy replaces it.

Trigger: one mirror has the last copy of an output that no rebuild restores. Three mirrors are added, so it stays listed
but is no holder of that blob. Reads of the file give EIO during the first 20 s of the handover, and then succeed again.
Expected: the holders copy the output once the error has ended.
Seen: the mirror moves the file to `unreadable/`. Only a holder queues a blob and calls `restore_unreadable`, so it
denies the blob for good, also after a restart. The output is lost although its file is intact.
CONTROL=1 omits the error.
"""

import os
import signal
import time

import mirror_history as history
from blake3 import blake3
from mirrors_disks import is_readable, move_to_btrfs, run_command

base = history.base


def invert_bit(image_path, path, offset):
    with open(image_path, "r+b") as image:
        value = os.pread(image.fileno(), 1, offset)[0]
        os.pwrite(image.fileno(), bytes([value ^ 1]), offset)
    run_command("dd", f"if={path}", "iflag=nocache", "count=0", "status=none")


def is_holder(url, blob_id, urls):
    return url in sorted(urls, key=lambda each: blake3(each.encode(), key=bytes.fromhex(blob_id)).digest())[:3]


def check_case(network):
    network.start_network("--operators", 3)
    *other_mirrors, source_mirror = mirrors = network.list_nodes("mirror")
    image_path = move_to_btrfs(network, source_mirror, True)
    network.configure_node(source_mirror, scrub_bytes_per_second="100 B")
    network.start_node(source_mirror)
    sequence, blob_ids = history.create_last_copies(network, other_mirrors)
    network.wait_for_health(mirrors, 60)
    added_urls = {port: f"http://127.0.0.1:{port}" for port in (7697, 7698, 7699)}
    urls = [*(network.urls[name] for name in mirrors), *added_urls.values()]
    blob_id = next((each for each in sorted(blob_ids) if not is_holder(network.urls[source_mirror], each, urls)), None)
    path = network.get_blob_path(source_mirror, base.require(blob_id, f"{source_mirror} stays a holder of every output"))
    for name in other_mirrors:
        network.stop_node(name, signal.SIGTERM)
    history.delete_copies(network, other_mirrors, {blob_id})
    previous_size = network.get_evidence_size(source_mirror)
    network.amend_mirror_urls(urls)
    base.require(base.wait_until(lambda: network.get_evidence_size(source_mirror) > previous_size, 30), "the amendment was not read")
    # The restart empties the mirror's memory cache.
    network.restart_nodes([source_mirror])
    base.require(base.wait_until(lambda: network.get_evidence_size(source_mirror) > 0, 30), f"{source_mirror} did not start")
    time.sleep(3)
    run_command("sync", "-f", path)
    content = open(path, "rb").read()
    offset = open(image_path, "rb").read().find(content[100_000:100_064])
    base.require(offset >= 0, f"{path} is not in the image")
    if not base.IS_CONTROL:
        invert_bit(image_path, path, offset)
        base.require(not is_readable(path), "the file is readable")
    for name in other_mirrors:
        network.start_node(name)
    for port, url in added_urls.items():
        other_mirrors.append(network.add_node("mirror", port, url=url, trust_file=network.trust_file))
    time.sleep(20)
    moved_path = f"{network.get_data_directory(source_mirror)}/unreadable/{blob_id}"
    path = moved_path if os.path.exists(moved_path) else path
    if not base.IS_CONTROL:
        invert_bit(image_path, path, offset)
    base.require(open(path, "rb").read() == content, "the read error has not ended")

    def is_copied():
        return set(network.list_holders(blob_id)) & set(other_mirrors)

    if not base.wait_until(is_copied, 100):
        network.restart_nodes([source_mirror])
        base.wait_until(is_copied, 20)
    status = base.send_request(f"{network.urls[source_mirror]}/blobs/{blob_id[:2]}/{blob_id}")[0]
    fsck_status = network.run_hearth("fsck", "mirror", "--config", network.get_config_path(source_mirror), "--repair").returncode
    is_installed, description = history.check_old_release(network, sequence, blob_ids, network.list_nodes("mirror"))
    return is_installed, (
        f"the intact file is in unreadable/: {os.path.exists(moved_path)}; its mirror answers {status}, and /health with "
        f"{network.get_health(source_mirror)}; fsck --repair exits {fsck_status}; {description}")


base.run_case(check_case)
