# log/one_replica_forks_outside_cosigner

Found by a model-run reading of the threat model. One replica made an outside cosigner sign a fork, after which it refused the real log.

**Cause.** A cosigner accepts any one key of an origin, and knew each replica's own.

**Fix.** It knows only keys that a majority must use together. See [one replica that lies](../../dishonest-replica.md#an-outside-cosigner).

**Cost:** two more round trips for each cosignature, and each cosigner's operator must replace the keys.

**Test:** `tests/system/log/outside_cosigner_requires_majority.py`, and with aics-witness `tests/system/log/one_replica_forks_outside_cosigner.py`.
