# A record with a false size kept a variant from being replicated

**Found** by reading the code.

**Cause.** A row kept the size of the first record that named the blob, and a download with another size than the file's fails.

**Fix.** After such a failure, a mirror tries each size that the other mirrors' copies state. The hash decides. A record no longer changes the size of a verified file.

**Cost.** One more request to each mirror after a copy of a variant or a failure log has failed other than by 404.

**Test.** `a_record_with_a_false_size_does_not_prevent_the_replication_of_a_variant`.
