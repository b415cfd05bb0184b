# An unchecked head replaced the synced one

Found by an independent model-run check of power losses.
After a power loss that kept `head` and the hashes but not the newest leaf, the leaves matched neither head, and an accepted loss could use none of them. 0.2.0 has it too.

**Cause.** A starting mirror checks only the ends of its files, and synced that head before the full check had ended.

**Fix.** A head is synced only while the files have passed their latest full check.

**Cost.** New leaves are not synced during the first check after a start.

**Test.** The script, and `a_head_whose_last_leaf_is_lost_does_not_replace_the_synced_head`.
