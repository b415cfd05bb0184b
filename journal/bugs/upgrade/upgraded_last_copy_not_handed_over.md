# A handover missed the outputs that 4ae497b had evicted

**Found** by an independent model-run test of the fixes to eviction. Two mirrors had evicted a release, and the removal of the third lost it.

**Cause.** A mirror looked only for the outputs whose eviction it had recorded, and 4ae497b recorded none.

**Fix.** It records them once, from the producers in the log's state. Each handover asks the other mirrors about them. The primary copies those that any stores, and so do the other two holders while they have space.

**Cost.** One pass over all producers after the upgrade, and queries about such outputs after each start and every hour. Their copies stay for good.

**Test.** `a_replay_expects_an_output_of_an_earlier_sandbox_only_if_a_mirror_stores_it` for the copy; only the script covers the table of 4ae497b. The script is tests/system/upgrade/upgraded_last_copy_not_handed_over.py.
