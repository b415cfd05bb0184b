# A resumed install lost hard links

**Found by.** An independent model-run check of the client.

**Symptom.** 40 equal files of 1 MB took 40 MB.

**Cause.** A staged tree is written again before it is trusted, and that copy linked nothing.

**Fix.** The copy uses the unpacker of a download.

**Test.** The script, and `staged_tree_of_a_later_query_is_recovered_with_its_hard_links`.
