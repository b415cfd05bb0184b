#!/usr/bin/env python3
# Promise: B3 ("Once a result is shown to a client as accepted, no later query says otherwise"), L5, L10 ("A damaged
#   index is rebuilt"; docs/log.md: "Each leaf and row has a checksum that every read checks").
# Trigger: one bit flips in index/rows.redb of one running replica, in the key of an accepted action's row. The index
#   is larger than the replica's 16 MiB page cache.
# Expected: the replica answers `accepted`, or an error while it rebuilds its index.
# Got: a linearizable GET /v1/actions/ID answers 200 with the verdict `unscheduled` and no records, and /health stays 200.
# CONTROL=1 flips no bit.
import re
import signal
import struct
import time

from log_devnet import IS_CONTROL, flip_bit, require, run_case, send_request

PACKAGE_COUNT = 700


def read_all_packages(replica, root_link):
    """Reads every object of a release through POST /v1/subtrees, which evicts the other cached pages."""
    links = [root_link]
    while links:
        link = links.pop()
        code, body = send_request(replica.url + "/v1/subtrees", struct.pack("<I", 1) + link)
        if code == 200 and link[0] == 2:
            offset = 5
            for _ in range(2):
                length = 33 if body[offset] else 1
                links += [body[offset : offset + length]] if body[offset] else []
                offset += length


def check_promise(devnet):
    devnet.start_network()
    leader = devnet.find_leader()
    replica = next(each for each in devnet.replicas if each is not leader)
    action_id = leader.list_bound_actions()[0]
    for node in devnet.list_nodes("scheduler"):
        node.stop_process()
    collection = devnet.work_directory / "large"
    (collection / "root").mkdir(parents=True)
    (collection / "root/file").write_text("1")
    recipes = ['[[package]]\nname = "root"\nversion = "1"\nimport = { path = "root" }\n']
    for index in range(PACKAGE_COUNT):
        recipes.append(f'[[package]]\nname = "p{index}"\nversion = "1"\ncommand = {{ root = "root", script = "#{"x" * 50000}" }}\n')
    for index, recipe in enumerate(recipes):
        (collection / f"{index}.toml").write_text(recipe)
    devnet.run_hearth("publish", collection, "--channel", "staging")
    release = [leaf for leaf in leader.read_leaves() if leaf[1] == 7][-1]
    root_offset = 10 + 4 + len("staging") + 16
    require(replica.get_verdict(action_id) == "accepted", "the action is not accepted")
    # A graceful restart writes every row to the file.
    replica.stop_process(signal.SIGTERM)
    replica.start_process()
    devnet.wait_for_health()
    path = replica.data_directory / "index/rows.redb"
    content = path.read_bytes()
    # Freed pages can hold old copies of the key, and the replica never reads those.
    offsets = [match.end() - 1 for match in re.finditer(re.escape(b"\4" + bytes.fromhex(action_id)), content)]
    require(offsets, "rows.redb does not hold the action's key")
    for offset in [] if IS_CONTROL else offsets:
        flip_bit(path, offset)
    for _ in range(2):
        read_all_packages(replica, release[root_offset : root_offset + 33])
    verdicts = []
    for _ in range(10):
        verdicts.append(replica.get_verdict(action_id))
        time.sleep(1)
    return set(verdicts) <= {"accepted", None}, (
        f"replica {replica.replica_id} answered `accepted` and then {set(verdicts)} for 10 s; healthy: {replica.is_healthy()}; "
        f"the leader answers `{leader.get_verdict(action_id)}`"
    )


run_case(check_promise)
