#!/usr/bin/env python3
# Promise: L9 ("Overload gives 429"), O12 and docs/log.md#memory (bounded memory).
# Trigger: the log holds 256 large leaves, as the publication of a large collection gives. 100 anonymous clients request
#   that entry bundle and read it slowly (here: not at all).
# Expected: the replica sheds requests or streams the responses, and its memory stays bounded.
# Got: it holds a 15 MB copy for each connection, of which it accepts 65,536. About 1,000 readers exhaust 16 GB.
# CONTROL=1 requests the same leaves from GET /v1/entries, which limits its unsent pages.
import re
import socket
import time
from pathlib import Path

from log_devnet import IS_CONTROL, Publisher, append_submissions, require, run_case

CONNECTION_COUNT = 100
MAX_GROWTH_MIB = 1000


def read_resident_mib(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def check_promise(devnet):
    devnet.start_network()
    for node in devnet.nodes[5:]:
        node.stop_process()
    leader, publisher = devnet.find_leader(), Publisher(devnet)
    for request_index in range(16):
        submissions = [publisher.sign_advisory("staging", f"p{index}", str(request_index), False, "x" * 60000) for index in range(32)]
        require(len(append_submissions(leader, submissions)[1]) == 32, "the log refused a submission")
    initial_mib, connections = read_resident_mib(leader.pid), []
    path = "/v1/entries?start=256" if IS_CONTROL else "/tile/entries/001"
    for _ in range(CONNECTION_COUNT):
        connection = socket.create_connection(("127.0.0.1", int(leader.url.rsplit(":", 1)[1])))
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        connections.append(connection)
        time.sleep(0.08)
    time.sleep(3)
    growth_mib = read_resident_mib(leader.pid) - initial_mib
    return growth_mib <= MAX_GROWTH_MIB, f"{CONNECTION_COUNT} unread responses to GET {path} added {growth_mib} MiB of resident memory"


run_case(check_promise)
