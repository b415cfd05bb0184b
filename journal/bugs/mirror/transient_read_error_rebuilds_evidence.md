# One failed read made a mirror delete its evidence

**Found** by reading the code.

**Cause.** Every error of the check counted as damage.

**Fix.** After an I/O error that says nothing about the contents, the check is repeated three times within 10 s. Never rebuilding was rejected, since a bad sector gives the same error and needs the rebuild.

**Cost.** The repair of a bad sector starts 20 s later at most. Longer errors were [handled later](read_error_deletes_evidence.md).

**Test.** `a_transient_read_error_discards_no_evidence`.
