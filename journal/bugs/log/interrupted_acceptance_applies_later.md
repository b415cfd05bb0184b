# An interrupted `--accept-data-loss` took effect later

**Found by.** An independent model-run test of the log. A regression of 8e517a9e.

**Symptom.** The operator interrupted the command while it waited for a majority. When a second replica started 15 s later, a new epoch
began without an acknowledged yank.

**Cause.** A refused override stayed pending, and only its writer withdrew it.

**Fix.** The writer locks the file before it publishes it, and the replica ignores an unlocked file, also just before it acknowledges one.
The kernel releases the lock however the writer ends. A refusal also removes the file, so a suspended writer does not repeat its override.

**Considered.** A deadline in the file. It would outlast an interruption by up to 10 s, and depend on two processes' clocks.

**Cost.** The command must be of the replica's version.

**Test.** The script, and the two tests in crates/hearth-consensus/src/override_file.rs.
