# A failed `sync` had changed the profile

**Found by.** An independent model-run test of the client.

**Symptom.** On a full disk, `sync --update` said that the profile is unchanged, but it had the new release and
hearth.lock the old one.

**Cause.** The lock file and the project link were written after the switch.

**Fix.** Both are written before it, and only the lock file's rename follows. If that rename or the flush of the switch
fails, the error says that the profile has changed.

**Cost.** One more fsync.

**Test.** Its script, which CI requires.
