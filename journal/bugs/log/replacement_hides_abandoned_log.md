# log/replacement_hides_abandoned_log

Found by an independent model-run test of the log. Abandoned replicas kept acknowledging appends after the resumed log had replaced the last replica of their charter.

**Cause.** A later epoch counted only if the summary's signer was in the receiver's charter.

**Fix.** The proof is a commit statement by a replica of that charter, whoever relays it. With only that and a fetch of the statements of each epoch,
the script still failed in 1 of 4 runs. A replacement takes less than the second between two fetches, which asked only the charter's replicas.
A new leader or charter now starts a fetch at once, from every Raft peer.

**Cost.** A peer outside the charter gets one request a second until its removal.

**Test:** the script.
