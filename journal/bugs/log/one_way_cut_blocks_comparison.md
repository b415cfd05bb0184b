# log/one_way_cut_blocks_comparison

Found by an independent model-run test of the core. It was a regression of log/last_forked_founder_joins_log. A follower that had missed a replacement
and could not connect to the new replica never elected it.

**Cause.** The receiver of a vote request or an append made the requests of the comparison.

**Fix.** It refuses with status 412, and the sender then supplies the checksum of their common entries.

**Cost.** The peer protocol changes.

**Test:** the script (required in CI).
