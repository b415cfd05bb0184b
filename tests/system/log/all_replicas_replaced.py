#!/usr/bin/env python3
# Promise: O8 ("clients follow by themselves"), O3 ("no change on clients"). The trust file "never changes".
# Trigger: the five founding replicas are replaced one at a time by machines with new URLs, as docs/recovery.md
#   describes. The client installs a new package after each replacement, so it has seen every amendment.
# Expected: publish, status, audit --log and network show work.
# Got: they dial only the trust file's URLs and fail, although the log is healthy.
# CONTROL=1 keeps one founding replica.
import signal

from log_devnet import IS_CONTROL, run_case


def check_promise(devnet):
    devnet.start_network()
    for index, old in enumerate(devnet.replicas[::-1][: 4 if IS_CONTROL else 5]):
        new, keys = devnet.create_replica()
        new.start_process()
        devnet.submit_replacement(old, new, keys)
        devnet.wait_for_voters()
        devnet.wait_for_health()
        devnet.publish_package(f"package{index}", "--wait", "--timeout", 60, channel="stable", check=index < 4)
        devnet.run_hearth("install", f"package{min(index, 3)}")
        old.stop_process(signal.SIGTERM)
    devnet.wait_for_health()
    results = {
        "publish": devnet.publish_package("last", "--wait", "--timeout", 40, channel="stable", check=False),
        "status": devnet.run_hearth("status", check=False),
        "upgrade": devnet.run_hearth("upgrade", check=False),
        "audit --log": devnet.run_hearth("audit", "--log", check=False),
        "network show": devnet.run_hearth("network", "show", check=False),
    }
    print(devnet.run_hearth("replica", "status", check=False).stdout)
    for name, result in results.items():
        print(name, result.returncode, result.stderr)
    exit_statuses = {name: result.returncode for name, result in results.items()}
    return not any(exit_statuses.values()), f"with five healthy replicas, the exit statuses are {exit_statuses}"


run_case(check_promise)
