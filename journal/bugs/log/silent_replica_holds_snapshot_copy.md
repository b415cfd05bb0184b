# log/silent_replica_holds_snapshot_copy

Found by an independent model-run check of recoveries. With one paused follower, two of five joins by snapshot took 70 s.

**Cause.** A page of rows had one timeout, which was sized for its transfer on a slow link.

**Fix.** The response's headers have their own, of 2 s, which doubles each time that it is exceeded. The slowest of 20 restarts took 3 s.

**Cost.** If every replica needs over 2 s for a page, the first requests are repeated.

**Test.** The script, and `silent_replicas_do_not_hold_the_download_of_rows`.
