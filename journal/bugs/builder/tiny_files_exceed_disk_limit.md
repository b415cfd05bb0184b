# Inputs of many tiny files exceeded `max_disk_bytes`

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** 75,000 tiny files left 310 MB under a limit of 200 MB, and a lowered limit freed nothing until the next run.

**Cause.** An input counted by its archive's size, and only a run evicted.

**Fix.** Under the quota, each tree counts by its disk blocks once it is unpacked, which costs one `lstat` for each file. A run whose measured inputs exceed the quota is refused, and its retries download nothing. The builder measures and evicts in the background at its start, and evicts after each run.

**Still open.** The tree exceeds the limit while it is unpacked. Only a count of blocks inside the unpacker would prevent that.

**Tests.** `stored_tree_counts_by_its_disk_blocks`. The script of the same name shows what is open.
