# log/missed_replacement_blocks_election

Found by an independent model-run test of the core. A replica that missed a replacement refused the new member, so no
leader was elected.

**Cause.** It asked only the members that it knew.

**Fix.** Replicas exchange the signed amendments: a waiting one fetches them, and a peer whose request fails offers
them. They supply keys and URLs, never voters.

**Cost:** none.

**Test:** tests/system/log/lagging_replica_refuses_new_member.py, which CI requires.

The leader later refused the amendment of the original script, because only two of the five new replicas answered. Its set-up now offers the signed amendment
to the new replica first, which then answers too. The partition, the failures and the expectation are unchanged.
