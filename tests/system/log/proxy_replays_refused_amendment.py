#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise: L17 (one replica or proxy cannot forge or replay a rejection), docs/log.md#attestations (each replica refuses it "now").
# Trigger: the leader refuses the replacement of a replica, because another replica is down. The operator starts it and
#   submits the same proposal again, through a proxy that forwards no append and answers it with a rejection of its own text.
# Expected: exit status 4. Got: exit status 3 with the proxy's text, because the leader confirms each amendment that it has ever refused.
# CONTROL=1 omits the first submission.
import struct

from answers_network import ProxiedNetwork
from core_network import ClientProxy, ProxyHandler, encode_list
from harness import encode_string
from operator_network import IS_CONTROL, exit_with, fetch_url, summarize_result, wait_until

INVALID = 7


class RejectingHandler(ProxyHandler):
    def do_POST(self):
        if not self.path.endswith("/v1/append"):
            return self.forward_request()
        request_body = self.rfile.read(int(self.headers["Content-Length"]))
        body = encode_list([bytes([0, INVALID]) + encode_string("forged")] * struct.unpack_from("<I", request_body)[0])
        self.send_response_only(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


network = ProxiedNetwork(mirror_count=1, operator_count=0)
key_files, keys = network.list_replica_key_files(), network.create_node("log-4")
network.run("replica", "replace", 3, "--url", network.get_url("log-4"), "--keys", keys, "--output", "proposal.json")
for key_file in key_files:
    network.run("proposal", "sign", "proposal.json", "--key", key_file)
network.stop_nodes("log-2")
if not IS_CONTROL and (result := network.run("proposal", "submit", "proposal.json", check=False)).returncode != 3:
    raise RuntimeError(f"the first submission was not refused: {summarize_result(result)}")
network.start_nodes("log-2")
network.start_nodes("log-4", wait=False)
wait_until(lambda: fetch_url(network.get_url("log-4") + "/v1/version")[0] == 200)
proxy = ClientProxy()
proxy.RequestHandlerClass = RejectingHandler
proxied_result = network.run("proposal", "submit", "proposal.json", check=False, prefix=proxy.COMMAND_PREFIX)
direct_result = network.run("proposal", "submit", "proposal.json")
exit_with(int(proxied_result.returncode != 4), f"through the proxy: {summarize_result(proxied_result)}; directly afterwards: exit {direct_result.returncode}")
