# A mirror that missed a revert never restored its output

**Found** by an independent model-run test of the mirrors. The latest release's output kept one copy of three, with every `/health` at 200.

**Cause.** Reused outputs were retained only from events, and only by a mirror that had caught up.

**Fix.** Every live output is retained after a catch-up and after a failed flush. An eviction pass also retains those that became live while it ran.

**Cost.** One more walk of the live derivations at each start and after each pass that evicts.

**Test.** `an_evicted_output_that_a_release_reused_during_an_outage_is_expected_again`, and tests/system/mirror/reused_output_not_restored.py.
