"""Checks that a network keeps serving releases."""

import time

import partitioned_cluster
from log_devnet import require, send_request, wait_until


def list_health_statuses(devnet, role):
    return [send_request(node.url + "/health")[0] for node in devnet.list_nodes(role)]


def retry_command(devnet, *arguments):
    """Each run starts at a random replica, so a repeated run avoids the faulty one."""
    has_succeeded = any(devnet.run_hearth(*arguments, check=False, timeout_seconds=4).returncode == 0 for _ in range(10))
    require(has_succeeded, f"hearth {arguments} failed 10 times")


def check_propagation(devnet):
    """Yanks `tool`, publishes `fix`, and returns whether both reach a client within 45 s, with an observation."""
    retry_command(devnet, "yank", "tool", "1", "--channel", "stable", "-m", "vulnerable")
    collection = devnet.work_directory / "collection"
    (collection / "fix.toml").write_text((collection / "tool.toml").read_text().replace("tool", "fix"))
    retry_command(devnet, "publish", collection, "--channel", "stable")

    def install_package(name):
        return devnet.run_hearth("install", name, check=False, timeout_seconds=30)

    wait_until(lambda: install_package("fix").returncode == 0, 45)
    new, yanked = install_package("fix"), install_package("tool")
    print(new.stderr, yanked.stdout, yanked.stderr, *(mirror.read_log_tail() for mirror in devnet.list_nodes("mirror")), sep="\n")
    return new.returncode == 0 and yanked.returncode == 3, (
        f"45 s after a release and a yank, install exits {new.returncode} for the new package and {yanked.returncode} for the yanked one; "
        f"/health is {list_health_statuses(devnet, 'mirror')} on the mirrors and {list_health_statuses(devnet, 'scheduler')} on the schedulers"
    )


def run_leader_link_case(cut_links):
    """Calls cut_links(cluster, leader, followers), and expects `publish` and `status` to succeed within 60 s."""
    def check_promise(cluster):
        def publish_version(version):
            return partitioned_cluster.publish_packages(cluster, partitioned_cluster.format_synthetic_package("small", version), "--wait", "--timeout", 30)

        partitioned_cluster.require_status_zero(publish_version(1))
        leader = cluster.find_leader()
        followers = [node for node in cluster.get_nodes("log") if node is not leader]
        cut_links(cluster, leader, followers)
        start_time = time.monotonic()
        time.sleep(10)
        has_held = wait_until(lambda: publish_version(2)[0] == 0 and cluster.run_command("status")[0] == 0, 50)
        return has_held, (
            f"after {time.monotonic() - start_time:.0f} s, publish exits {publish_version(3)[0]}; the first leader {leader.name} has role "
            f"{leader.get_status().get('role')} and is_healthy={leader.is_healthy()}; the others follow "
            f"{[node.get_status().get('leader_id') for node in followers]}, with is_healthy={[node.is_healthy() for node in followers]} "
            f"and log sizes {[node.get_status().get('log_size') for node in followers]}"
        )

    partitioned_cluster.run_case(check_promise, operator_count=4, scheduler_count=1, mirror_count=3)
