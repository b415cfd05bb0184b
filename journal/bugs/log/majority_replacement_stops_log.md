# An amendment could replace a majority of the replicas

**Found by.** An independent model-run test of earlier leads.

**Symptom.** Three of five replicas were replaced by ones that never started. No checkpoint and no correction could be
signed.

**Cause.** Nothing compared the new replicas with the running ones.

**Fix.** The leader requires the Raft voters to be a majority of the new list. The previous charter would not do: three
quick amendments would each keep a majority of it. It also refuses a growth after which all the replicas of one charter
are a minority.

**Cost.** Three replicas grow to seven only by way of five, and after a founder is replaced. A log of one replica is
exempt, because it could never change otherwise. Wrong URLs for the voters themselves are not detected.

**Test.** `crates/hearth-log/tests/replica/amendments.rs`: `voters_stay_a_majority_of_the_replicas` and
`the_replicas_of_an_earlier_charter_never_become_a_minority`.
