"""A mocked network of 400 operators with a mirror, whose package `application` is accepted and installs."""

import struct
from pathlib import Path

from core_network import MockedNetwork, Package
from operator_network import fetch_url, summarize_result, wait_until

OPERATOR_COUNT, COLLUDER_COUNT = 400, 40


class ColluderNetwork(MockedNetwork):
    """The operators with the first COLLUDER_COUNT ids collude. The operators of `honest_keys` satisfy the count clause."""

    def __init__(self):
        super().__init__(channels=("stable", "other"))
        self.admit_operators(OPERATOR_COUNT)
        self.colluder_keys, self.honest_keys = self.builder_keys[:COLLUDER_COUNT], self.builder_keys[-COLLUDER_COUNT - 2 :]
        # The mirror obtains the application's output as a source of another channel.
        Path("recipes/content").mkdir(parents=True)
        Path("recipes/content/file").write_text("application\n")
        self.publish([{"name": "content", "version": "1", "import": {"path": "content"}}], channel="other", wait_seconds=0)
        report = self.run_json("hash", "recipes/content")
        self.blob = bytes.fromhex(report["id"]) + struct.pack("<Q", report["size"])

    def wait_until_accepted(self, action_id):
        if not wait_until(lambda: self.fetch_verdict(self.leader_name, action_id) == "accepted", 30):
            raise RuntimeError(f"action {action_id.hex()} is not accepted after 30 s")

    def bind_application(self, dependencies=()):
        """`dependencies` are published, and each has `self.blob` as its accepted output `out`."""
        application = Package("application", dependencies=[each.name for each in dependencies])
        self.publish_packages("stable", [*dependencies, application])
        action_id = application.compute_action_id(each.compute_closure_id(self.blob) for each in dependencies)
        self.schedule_actions([(application.compute_derivation_id(each.compute_derivation_id() for each in dependencies), action_id)])
        self.append_submissions([self.sign_record(key, action_id, [("out", self.blob)]) for key in self.honest_keys])
        self.wait_until_accepted(action_id)

    def accept_application(self, dependencies=()):
        self.bind_application(dependencies)
        if (result := self.install_application("first")).returncode:
            raise RuntimeError(f"the first install gave {summarize_result(result)}")

    def wait_for_mirror(self):
        size = self.fetch_replica_status(self.leader_name)["log_size"]
        if not wait_until(lambda: fetch_url(self.get_url("mirror-1") + "/v1/evidence-size")[1].strip() == str(size).encode(), 120):
            raise RuntimeError(f"the mirror lacks some of {size} entries after 120 s")

    def install_application(self, home):
        self.wait_for_mirror()
        self.init_client(home)
        return self.run("install", "application", home=home, check=False)
