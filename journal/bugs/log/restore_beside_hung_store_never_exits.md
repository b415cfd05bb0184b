# log/restore_beside_hung_store_never_exits

Found by an independent model-run check of the storage fixes. Beside a hung `blob_store`, neither `restore` nor a stopped replica exited, and the replica did not serve an offloaded source.

**Cause.** The drop of a runtime waits for its blocked threads. A download that never ends also never marked its object as unreadable, so no peer was asked.

**Fix.** `backup`, `restore`, replicas and caches wait at most 2 s for those threads. A download marks its object once the store is down.

**Cost:** one probe of the store every 10 s for each download that takes over 2 s.

**Test:** `tests/system/log/restore_beside_hung_store_never_exits.py`, and `each_requested_blob_of_a_hung_store_counts_as_unreadable`.
