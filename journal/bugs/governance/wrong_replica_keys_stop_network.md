# Wrong keys or URLs of replicas stop the network

Found by an independent model-run test. An amendment with wrong cosigner keys, VRF keys or URLs for a majority was logged, and the
network stopped. The script passed in 2 of 6 runs of the faulty code, with the amendment logged. By reading, a leader counts its
own signature unchecked, so one with a wrong key and the unchanged replica are still a majority.

**Cause.** Nothing compared the charter with the running nodes.

**Fix.** The leader asks `/v1/status` at each URL of the new set. A majority must answer with the listed keys, and so must each
replica whose derived keys change. The probe is unsigned: it guards against mistakes of the signers, and a liar could as well stop
after the amendment. Forbidding changes of derived keys would have prevented their correction.

**Cost.** Such an amendment takes up to 3 s longer. Most URLs can change at once only if the new ones already answer.

**Test.** `wrong_urls_and_keys_of_running_replicas_are_refused` in crates/hearth-log/tests/replica/amendments.rs, and the script.
