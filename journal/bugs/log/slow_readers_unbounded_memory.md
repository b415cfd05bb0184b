# log/slow_readers_unbounded_memory

Found by an independent model-run test of the log. One hundred unread entry bundles took 1.4 GB.

**Cause.** The permit ended before the response was sent.

**Fix.** Large responses hold a share of 128 MiB for each route until they are sent. The script then saw 42 MiB.

**Cost:** slow readers can cause 429 for the same route's large responses.

**Test:** `a_large_response_holds_its_budget_until_it_is_sent` in crates/hearth-log/src/node/reads.rs.
