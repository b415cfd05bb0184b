#!/usr/bin/env python3
# CI: required
"""Promise: O2 (curators review and sign offline), docs/commands.md (`proposal show` prints what a proposal changes and who signed it).

Trigger: after curator 1 has signed the admission of an operator, the file's root key is replaced by another party's.
Expected: `proposal show` and `proposal sign` do not tell curator 2 that curator 1 has signed the edited proposal.
CONTROL=1 leaves the file unchanged, and expects that they name curator 1.
"""

from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, summarize_result

network = Network(mirror_count=1, operator_count=0)
curator_keys = [network.generate_key(f"curator-{number}.key") for number in (1, 2, 3)]
network.amend_charter(lambda charter: charter.update(curators={"threshold": 2, "keys": curator_keys}))
root_key = network.run_json("operator", "apply", "builder", "--name", "north-lab", "--root-key", "root.key")["root_key"]
network.run("roster", "admit", "north-lab.json", "--output", "proposal.json")
network.run("proposal", "sign", "proposal.json", "--key", "curator-1.key")
if not IS_CONTROL:
    path = Path("proposal.json")
    path.write_text(path.read_text().replace(root_key, network.generate_key("other.key")))
results = [network.run("proposal", *arguments, check=False) for arguments in (("show", "proposal.json"), ("sign", "proposal.json", "--key", "curator-2.key"))]
claims = [result.returncode == 0 and f"Signed by {curator_keys[0]}" in result.stdout.splitlines() for result in results]
submission = network.run("proposal", "submit", "proposal.json", check=False)
exit_with(int(claims != [IS_CONTROL] * 2), f"show and sign name curator 1 as a signer: {claims}; submit: {summarize_result(submission)}")
