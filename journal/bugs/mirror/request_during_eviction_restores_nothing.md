# A request during an eviction restored nothing

**Found** by a test that failed in 1 of 30 runs.

**Cause.** An eviction deletes a file before it commits the removal of its row. A request in between saw the row, and so started no restoration.

**Fix.** A request for an absent blob first waits for that commit.

**Cost.** That wait.

**Test.** `an_evicted_output_is_rebuilt_by_its_first_producer_and_not_by_a_copy` hung in 4 of 150 runs without the fix, and in none with it.
