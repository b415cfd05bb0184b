# A program below a symlinked home saw two builds

**Found by.** An independent model-run check of the client.

**Symptom.** A launcher imported modules of two versions of one library.

**Cause.** It dropped the inherited prefix only if that started with the home's canonical path.

**Fix.** A prefix is recognized by its last components, whatever the path of the home.

**Cost.** The prefix of another home is dropped too, like that of another profile.

**Test.** The script of this name.
