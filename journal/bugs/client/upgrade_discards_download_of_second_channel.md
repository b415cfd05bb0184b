# A resumed upgrade discarded the second channel's download

**Found by.** An independent model-run check of the client.

**Symptom.** An upgrade that was killed after 60 MB fetched all 120 MB again.

**Cause.** The first query deleted each staged tree outside its own closure.

**Fix.** Only the last query, or the commit, deletes them.

**Test.** The script, which is too slow for CI, and `staged_tree_of_a_later_query_is_recovered_with_its_hard_links`.
