# log/corruption_after_crash_taken_as_torn

Found by an independent model-run test of the log, as the remainder of log/corrupt_last_entry_taken_as_torn. A flipped bit in an entry
that was acknowledged just before a crash let the log resume without it.

**Cause.** A torn last batch and a corrupt one have the same bytes, and `committed` is saved only every 3 s.

**Fix.** After each batch's flush the writer overwrites and flushes `raft/durable-count`, and only then acknowledges. Treating every
doubtful tail as damage was rejected: a power loss under load would then need `--accept-data-loss`.

**Cost.** Two flushes in sequence for each batch instead of one. Batches grow to match, so it costs latency more than throughput.

**Test:** the script, and `every_bit_flip_and_every_truncation_is_damage` in crates/hearth-consensus/src/segments.rs.
