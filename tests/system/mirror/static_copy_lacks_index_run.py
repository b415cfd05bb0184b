#!/usr/bin/env python3
# Promise M10: a copy of a mirror's directory, made as docs/evidence.md#a-static-mirror describes, is a complete source.
# Trigger: the copy of blobs/ takes over two minutes, as on any mirror of real size, while a release is being built.
# Expected: a package that was installable before the copy began installs from the copy.
# Got: nothing installs. The saved `head` names index runs that the mirror deleted two minutes after merging them.
# CONTROL=1 copies without the delay.
# If a fix changes the documented procedure, `copy_mirror` must follow it.
from mirror_devnet import *


def format_packages(version):
    return "".join(format_synthetic_package(f"package-{index}", version, 100) for index in range(1700))


def copy_mirror(source, destination, run_during_copy):
    """Links a snapshot of the evidence, copies the blobs and then the snapshot, and installs `head` last."""
    snapshot = f"{source}/snapshot"
    os.mkdir(snapshot)
    os.makedirs(f"{destination}/evidence")
    shutil.copy(f"{source}/evidence/head", snapshot)
    subprocess.run(["cp", "-al", *(f"{source}/evidence/{name}" for name in ["index", "hashes", "leaves"]), snapshot])
    subprocess.run(["cp", "-a", f"{source}/blobs", destination])
    run_during_copy()
    subprocess.run(["cp", "-a", *(f"{snapshot}/{name}" for name in ["index", "hashes", "leaves", "head"]), f"{destination}/evidence"])
    shutil.rmtree(snapshot)


def check_case(network):
    network.start_network()
    network.publish_release(format_packages(1), timeout_seconds=120)
    time.sleep(3)
    network.wait_for_health(["mirror-0"])

    def publish_next_release():
        open(f"{network.collection}/packages.toml", "w").write(format_packages(2))
        network.run_hearth("-q", "publish", network.collection, "--channel", "staging", must_succeed=True)
        time.sleep(5 if IS_CONTROL else 135)

    copy = f"{network.work_directory}/copy"
    copy_mirror(network.get_data_directory("mirror-0"), copy, publish_next_release)
    result = network.install_in_new_home("package-0", "--source", copy, "--no-mirrors")
    return result.returncode == 0, f"install from the copy: exit status {result.returncode}: {get_last_line(result)}"


run_case(check_case)
