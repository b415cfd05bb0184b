# A lost history hid a corrected patch

**Found by.** An independent model-run test of the clients.

**Symptom.** A source that was dropped and published again was offered below the installed `+local1`.

**Cause.** Only the history showed that the installed build is an earlier one of the channel.

**Fix.** The search of earlier releases records where it found the patch, and a later build is raised above it.

**Cost.** The update that finds such a patch reads the release twice.

**Test.** The script, which CI requires.
