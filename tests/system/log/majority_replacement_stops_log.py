#!/usr/bin/env python3
# Promises O1 and O8, and docs/recovery.md#replacing-a-replica ("a majority cannot be replaced at once").
# Trigger: one amendment replaces three of five replicas with ones that never start, as after pasting the wrong keys.
# Expected: it is refused, or the five running replicas keep serving.
# Got: `propose`, `sign` and `submit` accept it. No later release becomes installable, and no amendment can undo it.
# CONTROL=1 replaces one replica.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    leader_id = next(each["id"] for each in json.loads(network.run_hearth("--json", "replica", "status").stdout) if each["status"]["role"] == "leader")
    sections = network.run_hearth("network", "show", must_succeed=True).stdout.split("[[replicas]]")
    indexes = [index for index in range(1, 6) if f"\nid = {leader_id}\n" not in sections[index]][:1 if IS_CONTROL else 3]
    for index in indexes:
        keys = re.search(r"(\w{64}):(\w{64}):(\w{64})", network.run_hearth("key", "generate", "--replica", f"{network.work_directory}/{index}.key").stdout)
        for name, value in dict(id=10 + index, url=f"http://127.0.0.1:{7400 + index}", key=keys[1], cosigner_key=keys[2], vrf_key=keys[3]).items():
            sections[index] = re.sub(rf"(?m)^{name} = .*", f"{name} = {json.dumps(value)}", sections[index], count=1)
    charter_file, proposal_file = f"{network.work_directory}/charter.toml", f"{network.work_directory}/proposal.json"
    open(charter_file, "w").write("[[replicas]]".join(sections))
    result = network.run_hearth("network", "propose", charter_file, "--output", proposal_file)
    log_message(result.stdout, result.stderr)
    if result.returncode == 0:
        for name in network.list_nodes("log"):
            key_file = re.search(r'(?m)^key_file = "(.*)"', open(network.get_config_path(name)).read())[1]
            network.run_hearth("proposal", "sign", proposal_file, "--key", os.path.join(f"{network.directory}/nodes/{name}", key_file))
        result = network.run_hearth("proposal", "submit", proposal_file)
    published = network.publish_release(format_synthetic_package("tool", 1), must_succeed=False, timeout_seconds=60)
    return published.returncode == 0, f"amendment: exit status {result.returncode}; publish --wait: exit status {published.returncode}: {format_output(published)}"


run_case(check_case)
