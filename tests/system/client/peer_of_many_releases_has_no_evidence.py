#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: with the uplink down, a client installs what a peer has installed (docs/developers.md, docs/evidence.md).
# Trigger: a peer has installed 22 packages from 22 releases, whose build graphs are 21 levels deep. Its mirror is 200 ms away.
# Expected: the peer can soon serve a package that no release has changed. Got: it reads the releases one after another, reaches its
#   timeout of 300 s, discards all that it has read and starts again. CONTROL=1 upgrades the peer's packages to one release.
import subprocess
import time

from delay_proxy import start_delay_proxy
from harness import wait_until
from log_devnet import IS_CONTROL, run_case

RELEASE_COUNT, GRAPH_DEPTH = 22, 20
RECIPE = '[[package]]\nname = "{}"\nversion = "1"\nbuild_dependencies = {}\nsynthetic = {{ cpu_ms = 0, output_bytes = {} }}\n'


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    collection = devnet.work_directory / "collection"
    collection.mkdir()
    peer, client = (("--home", devnet.work_directory / name) for name in ("peer", "client"))
    init_command = ("init", "--trust-file", devnet.directory / "trust.toml", "--channel", "staging")
    devnet.run_hearth(*peer, *init_command)
    for sequence in range(RELEASE_COUNT):
        recipes = [RECIPE.format(f"library-{index}", [f"library-{index - 1}"] if index else [], 100 + sequence) for index in range(GRAPH_DEPTH)]
        recipes += [RECIPE.format(f"tool-{index}", [f"library-{GRAPH_DEPTH - 1}"], 100) for index in range(sequence + 1)]
        (collection / "packages.toml").write_text("".join(recipes) + RECIPE.format("unchanged", [], 100))
        devnet.run_hearth("publish", collection, "--channel", "staging", "--wait")
        devnet.run_hearth(*peer, "install", f"tool-{sequence}", "unchanged")
    if IS_CONTROL:
        devnet.run_hearth(*peer, "upgrade")
    mirror_url, peer_url = start_delay_proxy(devnet, devnet.list_nodes("mirror")[0], 0.2), devnet.allocate_url()
    devnet.run_hearth(*peer, *init_command, "--no-mirrors", "--source", mirror_url)
    devnet.run_hearth(*client, *init_command, "--no-mirrors", "--source", peer_url)
    process = subprocess.Popen(["hearth", *peer, "share", "--listen", peer_url.removeprefix("http://")])
    start_time = time.monotonic()
    is_installed = wait_until(lambda: devnet.run_hearth(*client, "install", "unchanged", check=False).returncode == 0, 330, 5)
    process.kill()
    process.wait()
    return is_installed, f"the install from the peer {'succeeds' if is_installed else 'still fails'} after {time.monotonic() - start_time:.0f} s"


run_case(check_promise)
