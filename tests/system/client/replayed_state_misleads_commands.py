#!/usr/bin/env python3
# Promises B3 (no later query says otherwise), V11 (`Unchanged` needs a fresh confirmation) and U4.
# Trigger: a proxy between a maintainer and the replicas answers `GET /v1/state` with a response from before the latest release of
# `staging`. That response is unsigned and has no nonce. Every other request is forwarded, and all replicas are honest.
# Expected: each command uses the latest release, or exits 4.
# Got: `status` shows the old release, `status --release 2` denies that it exists, a `publish` that reverts to the old packages
# prints "Unchanged" and publishes nothing, and `promote` publishes the old release on `stable`.
# CONTROL=1 forwards that request too.
from package_devnet import *

CLIENT_GROUP_ID = 54321


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", "1.0"), channel="staging")
    with OPENER.open(network.urls["log-0"] + "/v1/state") as response:
        old_state = response.read()
        log_message("Cache-Control of /v1/state:", response.headers["Cache-Control"])
    network.publish_release(format_synthetic_package("tool", "1.1"), channel="staging")
    rules = []
    for name in network.list_nodes("log"):
        url = start_proxy(network.urls[name], edit_response=lambda path, body: old_state if path == "/v1/state" and not IS_CONTROL else body)
        rules.append(f"meta skgid {CLIENT_GROUP_ID} tcp dport {network.urls[name].split(':')[2]} redirect to :{url.split(':')[2]};")
    table = "table ip state_proxy { chain output { type nat hook output priority -100; " + " ".join(rules) + " }; }"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def run_through_proxy(*arguments):
        result = subprocess.run(["hearth", *arguments], capture_output=True, text=True, group=CLIENT_GROUP_ID, timeout=90)
        log_message(*arguments, "->", result.returncode, format_output(result))
        return result

    faults = []
    result = run_through_proxy("--json", "status", "--channel", "staging")
    if result.returncode == 0 and json.loads(result.stdout)["sequence"] != 2:
        faults.append("`status` shows release 1")
    if run_through_proxy("status", "--channel", "staging", "--release", "2").returncode == 2:
        faults.append("`status --release 2` denies the release")
    run_through_proxy("promote", "staging", "stable")
    if re.search(r"tool\s+1\.0", network.run_hearth("search", "tool", "--channel", "stable").stdout):
        faults.append("`promote` published the superseded tool 1.0 on stable")
    open(f"{network.collection}/packages.toml", "w").write(format_synthetic_package("tool", "1.0"))
    if run_through_proxy("publish", network.collection, "--channel", "staging").returncode == 0 and network.get_latest_sequence("staging") == 2:
        faults.append("`publish` of a revert exited 0 and published nothing")
    return not faults, "; ".join(faults) or "every command used the latest release or refused"


run_case(check_case)
