# An install with a symlink waited for other programs' writes

**Found by.** An independent model-run test of the client.

**Symptom.** A package of 7 bytes took 32.5 s beside 120 MB of dirty data on a slow disk. It now takes 0.2 s.

**Cause.** Any symlink selected `syncfs`, because it cannot be opened for `fsync`.

**Fix.** A symlink is flushed with its directory, as the `current` link of a profile already was.

**Cost.** That relies on a file system that commits a new inode with its directory entry, as journaling ones do. On
others, `fsck` finds a lost symlink. No power loss was tested for this change.

**Test.** `symlink_does_not_select_syncfs` in crates/hearth-client/src/flush.rs.
