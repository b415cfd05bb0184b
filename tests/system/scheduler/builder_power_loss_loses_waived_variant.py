#!/usr/bin/env python3
# CI: required
# Promise: M15 (each variant of a disputed output has three copies), S12 and V10 (a waiver takes the reference operator's variant).
# Trigger: one builder, the reference operator's, loses power while it uploads a variant over a slow link. Its record is in the log.
# Expected: the restarted builder finishes the upload, as it does after SIGKILL, and the waived install succeeds.
# Got: the variant's file was not synced, and nothing rebuilds it. The waiver can never be used for this package.
# CONTROL=1 sends SIGKILL without the power loss. The script needs a loop device.
import contextlib
import os
import signal
import socket
import threading
import time

from power_devnet import IS_CONTROL, format_output, require, run_case, wait_until

UPLINK_BYTES_PER_SECOND = 125_000
is_uplink_slow = True


def forward_bytes(source, destination, is_upload):
    try:
        while chunk := source.recv(16384):
            destination.sendall(chunk)
            time.sleep(len(chunk) / UPLINK_BYTES_PER_SECOND if is_upload and is_uplink_slow else 0)
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def start_proxy(url):
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1])))
            for arguments in ((client, server, True), (server, client, False)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def has_logged_pending_upload(devnet, builder):
    """The outbox holds a record until its output is uploaded. A record ends with its signature."""
    with contextlib.suppress(FileNotFoundError):
        signatures = [path.read_bytes()[-64:] for path in builder.data_directory.glob("outbox/*.record")]
        return any(signature in leaf for leaf in devnet.find_leader().read_leaves() for signature in signatures)


def check_promise(devnet):
    global is_uplink_slow
    devnet.start_network("--operators", 5)
    devnet.run_hearth("status", "--wait", "--timeout", 60)
    builder = devnet.list_nodes("builder")[0]
    with open(builder.config_path, "a") as config:
        config.write("\n[url_overrides]\n" + "".join(f'"{mirror.url}" = "{start_proxy(mirror.url)}"\n' for mirror in devnet.list_nodes("mirror")))
    devnet.move_to_disks([builder])
    job = 'cpu_ms = 0, output_bytes = 20000000, nondeterminism_probability = 1.0, nondeterminism_kind = "unique", nondeterminism_cause = "irreducible"'
    (devnet.collection / "manual.toml").write_text(f'[[package]]\nname = "manual"\nversion = "1"\nsynthetic = {{ {job} }}\n')
    devnet.publish_collection("--reference-operator", "operator-0", "--wait", "--timeout", 60)
    require(wait_until(lambda: has_logged_pending_upload(devnet, builder), 60), "the builder has no logged record with an unfinished upload")
    time.sleep(5)
    require(has_logged_pending_upload(devnet, builder), "the uploads ended before the fault")
    os.kill(builder.pid, signal.SIGSTOP)
    if not IS_CONTROL:
        builder.disk.cut_power()
    builder.stop_process()
    builder.disk.remount_image()
    is_uplink_slow = False
    builder.start_process()
    policy_path = devnet.work_directory / "policy.toml"
    root_key = devnet.run_hearth("key", "show", devnet.directory / "keys/operator-0.key").stdout.strip()
    policy_path.write_text(f'[[waivers]]\nroot_key = "{root_key}"\n')
    devnet.run_hearth("init", "--trust-file", devnet.directory / "trust.toml", "--policy", policy_path)
    results = []
    wait_until(lambda: results.append(devnet.run_hearth("install", "manual", check=False, timeout_seconds=30)) or results[-1].returncode == 0, 60)
    return results[-1].returncode == 0, f"the waived install exits {results[-1].returncode}: {format_output(results[-1])}"


run_case(check_promise)
