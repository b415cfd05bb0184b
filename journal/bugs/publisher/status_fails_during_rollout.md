# `status` failed during a rollout with a bare majority

**Found by.** An independent model-run test of the core. It is a regression of c59992f.

**Symptom.** With two of five replicas down and 60,000 packages, `status` sometimes exited 4.

**Cause.** A replica's latest report had to lie within the ranges of all three. `building` rises and falls, so their
ranges need not overlap, and a latest report is ahead of the others.

**Fix.** Any report of the call may be selected, and only the sum of `waiting` and `building` is compared.

**Cost.** One lying replica can again move packages between those two counts, if no honest majority answers in time.

**Test.** The script failed in 2 of 233 commands before, and in none of 525 afterwards, which alone proves little.
`a_bare_majority_agrees_although_its_building_counts_never_overlap` is deterministic.
