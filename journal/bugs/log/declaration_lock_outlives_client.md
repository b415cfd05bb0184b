# A declaration's lock outlives its client

Found by a test in CI that makes several declarations in a row.
One was refused with "another declaration is in progress".

**Cause.** By reading: the lock ended only when its last descriptor closed, and a process that another test had just forked held a copy until its `exec`. The command line makes one declaration, so it is unaffected.

**Fix.** The client unlocks the file when it is dropped.

**Test.** `an_inherited_descriptor_does_not_keep_the_lock` in crates/hearth-log/src/recovery_request.rs.
