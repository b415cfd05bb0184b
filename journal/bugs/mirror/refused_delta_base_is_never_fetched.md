# A cache never fetched a delta base after one refusal

**Found** by an independent model-run review of the change that made caches fetch bases. If an operator without credit caused a base's third miss, later readers got no deltas.

**Cause.** Only a count of exactly three started the download, and its refusal was ignored.

**Fix.** A refused download does not count, so the next miss tries again.

**Tests:** `mirror/refused_delta_base_is_never_fetched`, and `a_base_is_fetched_for_the_first_reader_with_credit_after_its_third_miss` in crates/hearth-mirror/src/cache/store.rs.
