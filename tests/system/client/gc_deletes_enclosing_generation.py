#!/usr/bin/env python3
# CI: required
# Promise C6: `gc` keeps "each running program's closure".
# Trigger: a program of the default profile runs in the environment of another profile, and so has its packages under /pkg. That
# profile then drops a package, and `gc --keep 0` runs in another PID namespace, as in a container that shares the home directory.
# Expected: the running program keeps its files.
# Got: they are deleted, because only the default profile's generation is pinned.
# CONTROL=1 has the package in the default profile.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    for path, content in (("data/value", "intact\n"), ("reader/bin/reader", "#!/bin/sh\ncat /pkg/data/value; read line; cat /pkg/data/value 2>&1\n")):
        path = f"{network.collection}/sources/{path}"
        os.makedirs(os.path.dirname(path))
        open(path, "w").write(content)
        os.chmod(path, 0o755)
    network.publish_release("".join(f'[[package]]\nname = "{name}"\nversion = "1"\nimport = {{ path = "sources/{name}" }}\n' for name in ("data", "reader")))
    profile = "default" if IS_CONTROL else "work"
    network.run_hearth("install", "reader", must_succeed=True)
    network.run_hearth("install", "data", "--profile", profile, must_succeed=True)
    with subprocess.Popen(["sh", "-c", f'eval "$(hearth env)"; eval "$(hearth env --profile {profile})"; reader'],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as reader:
        require(reader.stdout.readline() == "intact\n", "the program does not see /pkg/data")
        network.run_hearth("remove", "data", "--profile", profile, must_succeed=True)
        subprocess.run(["unshare", "--pid", "--fork", "--mount-proc", "hearth", "gc", "--keep", "0"], check=True)
        output = reader.communicate("\n", 20)[0].strip()
    return output == "intact", f"after gc, the running program reads: {output}"


run_case(check_case)
