#!/usr/bin/env python3
"""Promises: M5, M7, M15 ("A change of placement deletes nothing").
Trigger: one amendment replaces the three mirrors by three new ones. The old mirrors keep running. The collection has an
`isolated` package whose output depends on the date, and the builders keep no outputs.
Expected: the amendment is refused, or the accepted package stays installable.
Got: neither the new mirrors nor a client asks the previous holders, so the output is lost while three healthy nodes serve it.
Removing three of six mirrors does the same to each blob that only they hold.
CONTROL=1 keeps one old mirror in the charter.
"""
from operator_network import *

network = Network()
builders = network.list_nodes("builder")
network.stop_nodes(*builders)
for name in builders:
    network.update_config(name, max_output_bytes=0)
network.start_nodes(*builders)
root, midnight = create_root_package("date"), int(time.time()) + 15
script = f"echo day $(( $(date +%s) > {midnight} )) >$out/date"
network.publish([root, {"name": "dated", "version": "1", "command": {"root": "root", "profile": "isolated", "script": script}}], wait_seconds=14)
network.init_client("client")
network.run("install", "root", home="client")
time.sleep(max(3, midnight + 2 - time.time()))
new_mirrors = ["mirror-4", "mirror-5", "mirror-6"]
for name in new_mirrors:
    network.create_node(name)
urls = [network.get_url(name) for name in new_mirrors + ["mirror-1"] * IS_CONTROL]
result = network.amend_charter(lambda charter: charter["services"].update(mirror_urls=urls), check=False)
if result.returncode:
    exit_with(0 if result.returncode in (2, 3) else 2, f"the amendment was not logged: {summarize_result(result)}")
network.start_nodes(*new_mirrors, wait=False)
# The builders read the new charter at their start.
network.stop_nodes(*builders)
network.start_nodes(*builders)
time.sleep(5)
network.run("upgrade", home="client")
result = network.run("install", "dated", home="client", check=False, timeout=170)
status = network.run("status", home="client", check=False).stdout.splitlines()[:1]
exit_with(1 if result.returncode else 0, f"{status}; install: {summarize_result(result)}")
