# Replacing disks lost outputs that compress well

**Found** by an independent model-run test of the operator's tools. The disks were 29% full.

**Cause.** A replay charges an absent output with its NAR size, evicted against that estimate, and never looked again.

**Fix.** [The rule of two copies](../../two-last-copies.md) prevents the loss, now also on a mirror without `url`. The first handover repeats while copies arrive, and fetches each third copy that then fits in the budget.

**Cost.** The handover repeats its queries for as long as a new disk fills. Synthetic outputs that a replay has dropped return only on request.

**Test.** `a_replay_restores_the_third_copies_that_fit_once_they_are_compressed`, and tests/system/mirror/replaced_disks_lose_compressible_outputs.py.
