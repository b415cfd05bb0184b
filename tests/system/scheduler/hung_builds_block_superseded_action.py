#!/usr/bin/env python3
# Promise: B4, S2, S4, S6 (a cut link costs only time), with the bound of `hearth-bench liveness`: 120 s + 8 x the remaining work.
# Trigger: current and superseded hung builds fill the idle queues of three one-slot operators. A superseded action of 12 s lacks only the
#   vote of an operator whose builder reaches one of the two schedulers. CONTROL=1 leaves out the hung builds.
# Expected: the action has its third record within 216 s.
# Got: it has two, and the third arrives after about 450 s. With CUT=0, which leaves the link intact, after about 300 s.
import json, socket, time
from overload_cluster import *

BUILD_SECONDS = 12
BOUND_SECONDS = 120 + 8 * BUILD_SECONDS


def format_package(name, seconds, version=1):
    return f'[[package]]\nname = "{name}"\nversion = "{version}"\ncommand = {{ root = "root", script = "sleep {seconds}; echo {name} {version} >$out/file" }}\n'


def check_superseded_action(cluster):
    replica, builder = cluster.get_nodes("log")[0], cluster.get_nodes("builder")[1]
    write_root_package(cluster.directory / "collection")
    require_status_zero(publish_packages(cluster, format_package("medium", BUILD_SECONDS), "--wait", "--timeout", 60))
    tools = "".join(format_synthetic_package(f"tool-{index}", 1) for index in range(100))
    require_status_zero(publish_packages(cluster, tools, "--wait", "--timeout", 60, channel="staging"))
    connections = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines()
    dispatcher = next(node for node in cluster.get_nodes("scheduler")
                      if any(f"pid={builder.process.pid}," in line and f":{node.port} " in line for line in connections))
    builder.stop_process(signal.SIGTERM)
    time.sleep(3)
    require_status_zero(publish_packages(cluster, format_package("medium", BUILD_SECONDS, 2)))
    time.sleep(2)
    report = json.loads(send_request(cluster.find_planner().port, "/v1/releases/stable?skip_mirrors=true")[1])
    action = bytes.fromhex(report["building"][0]["action"])
    first_index = replica.get_status()["log_size"]

    def count_records():
        return sum(action in leaf for leaf in fetch_leaves(replica, first_index))

    if not wait_until(lambda: count_records() == 2, 40):
        raise SetupError("two operators did not build the action within 40 s")
    require_status_zero(publish_packages(cluster, format_package("medium", BUILD_SECONDS)))
    # The first version is superseded, and competes for the background flow's reservations.
    for version in (1, 2):
        hung = "".join(format_package(f"hung-{index}", 40000, version) for index in range(0 if IS_CONTROL else 8))
        require_status_zero(publish_packages(cluster, tools + hung, channel="staging"))
        time.sleep(2)
    silent_listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    if get_setting("CUT", 1):
        with (builder.directory / "config.toml").open("a") as config_file:
            config_file.write(f'\n[url_overrides]\n"http://127.0.0.1:{dispatcher.port}" = "http://127.0.0.1:{silent_listener.getsockname()[1]}"\n')
    builder.start_process()
    start = time.monotonic()
    has_finished = wait_until(lambda: time.sleep(1) or count_records() >= 3, get_setting("OBSERVE_SECONDS", BOUND_SECONDS))
    seconds = time.monotonic() - start
    return has_finished and seconds <= BOUND_SECONDS + 2, f"the superseded action of {BUILD_SECONDS} s has {min(count_records(), 3)} of 3 records after {seconds:.0f} s"


run_case(check_superseded_action, operator_count=3, scheduler_count=2, mirror_count=3, slot_count=1)
