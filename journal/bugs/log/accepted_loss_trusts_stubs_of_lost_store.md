# log/accepted_loss_trusts_stubs_of_lost_store

Found by an independent model-run check of the log. An accepted loss did not copy a source from the mirrors, although the replicas' store had lost it.

**Cause.** A stub counted as a copy.

**Fix.** Only objects that the store confirms are skipped.

**Cost:** one probe for each offloaded source.

**Test:** `tests/system/log/accepted_loss_trusts_stubs_of_lost_store.py`.
