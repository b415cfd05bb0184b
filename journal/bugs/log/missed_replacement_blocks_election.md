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

## A refusal that depended on timing

Since a voter is removed only once enough others know of its successor, the leader must refuse the script's replacement. It accepted it in 4 of 4 runs,
because it counted a voter as live until one of Raft's requests to it had timed out. The probe of the new set's URLs, which had just failed for both
followers, now overrides that. The script is unchanged, and CI requires it.

Four scripts of forks had used that delay to let a follower miss an amendment. They now drop the packets to it that are large enough to hold one, and check its disk.

A partition can also start just after the probe. The log then stopped for another cause: [log/replaced_voter_keeps_leadership](replaced_voter_keeps_leadership.md).
