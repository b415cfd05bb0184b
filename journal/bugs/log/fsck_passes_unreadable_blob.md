# log/fsck_passes_unreadable_blob

Found by an independent model-run test of the log. `fsck log` exited 0 although a blob gave EIO.

**Cause.** Every I/O error was dropped.

**Fix.** Only a missing file is. The scrub and `--repair` move a file with a bad sector to `unreadable/`, which no test
covers.

**Cost:** none.

**Test:** the script, which CI requires.
