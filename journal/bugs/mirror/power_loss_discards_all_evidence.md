# After a power loss, a mirror deleted all of its evidence

**Found** by an independent model-run test of power losses and hostile builders. Nothing installed until the log returned.

**Cause.** `head` named bytes that were not synced, and any damage discarded the whole directory.

**Fix.** A background task syncs the files and then writes `synced-head`. After damage, the mirror checks that head in full and returns to it.

**Cost.** About 20 syncs every 5 s while the log grows.

**Test.** `a_lost_end_of_the_leaf_file_discards_only_the_unsynced_leaves`. The script is tests/system/mirror/power_loss_discards_all_evidence.py.
