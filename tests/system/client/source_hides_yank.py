#!/usr/bin/env python3
# Promises C8 ("Adding a yanked version exits 3 without --allow-yanked") and B10 (no trust in the fetch source).
# Trigger: a version is yanked. 35 s later a client installs it with one extra source, a static mirror that forwards a real
# mirror's files but changes the index key of the advisory in `evidence/head`. The log and all mirrors are reachable.
# Expected: the install is refused.
# Got: exit status 0, with no warning.
# CONTROL=1 forwards the head unchanged.
from hidden_advisories import hide_advisories
from package_devnet import *

MESSAGE = "remote-code-execution"


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", 1))
    network.run_hearth("yank", "tool", 1, "--channel", "stable", "--message", MESSAGE, must_succeed=True)
    # No checkpoint from before the yank is current after 30 s.
    time.sleep(35)
    leaves = open(network.get_data_directory("mirror-0") + "/evidence/leaves", "rb").read()
    hide_advisories(send_request(network.urls["mirror-0"] + "/evidence/head")[1], leaves, [MESSAGE])

    def edit_response(path, body):
        return body if IS_CONTROL or path != "/evidence/head" else hide_advisories(body, leaves, [MESSAGE])

    url = start_proxy(network.urls["mirror-0"], lambda path, body: None if path.startswith("/v1/") else body, edit_response)
    # On a busy machine, a mirror can answer before the source.
    for _ in range(5):
        result = network.run_hearth("--home", network.create_home("--source", url), "install", "tool")
        if result.returncode == 0:
            break
    require(result.returncode in (0, 3, 4), format_output(result))
    return result.returncode != 0, f"install of the yanked version: exit status {result.returncode}: {format_output(result)}"


run_case(check_case)
