# `sync --update` changed the mode of hearth.lock

**Found by.** An independent model-run test of the client.

**Symptom.** Under umask 077, a shared file went from 0664 to 0600.

**Cause.** The umask applied to the replacement.

**Fix.** Every replaced user file gets its mode explicitly, and its group and owner where the user may set them.

**Cost.** None.

**Test.** Its script, which CI requires.
