#!/usr/bin/env python3
# Promises L15 (a follower forwards an append if the client cannot reach the leader) and O1.
# Trigger: the leader is cut from the publisher and from two followers. It still has a majority, and the publisher reaches four replicas.
# Expected: each `publish` of a new source succeeds.
# Got: some exit 4, "fewer than a majority of replicas hold blob".
# CONTROL=1 cuts the leader from the two followers only.
from package_devnet import *

FIRST_GROUP_ID = 54320


def check_case(network):
    network.start_network("--operators", 3)
    replicas = network.list_nodes("log")
    for index, name in enumerate(replicas):
        network.stop_node(name, signal.SIGTERM)
        network.start_process(name, ["setpriv", "--regid", str(FIRST_GROUP_ID + index), "--clear-groups",
                                     "hearth", "node", "log", "--config", network.get_config_path(name)])
        network.wait_for_health(replicas, 60)

    def find_leader():
        return next((name for name in replicas if json.loads(send_request(network.urls[name] + "/v1/status")[1])["role"] == "leader"), None)

    time.sleep(2)
    leader = wait_until(find_leader, 20)
    leader_index = replicas.index(leader)
    cut_indexes = [index for index in range(5) if index != leader_index][:2]
    links = [(leader_index, index) for index in cut_indexes] + [(index, leader_index) for index in cut_indexes + ([] if IS_CONTROL else [5])]
    rules = " ".join(f"meta skgid {FIRST_GROUP_ID + source} tcp dport {network.urls[replicas[target]].split(':')[2]} drop;" for source, target in links)
    subprocess.run(["nft", "-f", "-"], input="table ip partition { chain output { type filter hook output priority 0; " + rules + " }; }", text=True, check=True)
    time.sleep(3)
    os.makedirs(f"{network.collection}/sources/tool")
    open(f"{network.collection}/tool.toml", "w").write('[[package]]\nname = "tool"\nversion = "1"\nimport = { path = "sources/tool" }\n')
    failures = []
    for index in range(4):
        open(f"{network.collection}/sources/tool/data", "w").write(str(index))
        result = subprocess.run(["hearth", "-q", "publish", network.collection, "--channel", "stable"], capture_output=True, text=True, group=FIRST_GROUP_ID + 5)
        log_message(result.returncode, format_output(result), "leader:", find_leader())
        failures += [result] if result.returncode else []
        if failures:
            break
    return not failures, f"the leader was {leader} and is {find_leader()}; " + (f"publish: exit status {result.returncode}: {format_output(result)}")


run_case(check_case)
