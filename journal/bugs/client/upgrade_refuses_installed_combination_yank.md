# `upgrade` refused a yanked build that was already installed

**Found by.** An independent model-run test of the client.

**Symptom.** It exited 3 for a `+with.` yank in a profile of 4ae497b.

**Cause.** That manifest has no `sibling_blob_ids`, so the yank matched only the new closure.

**Fix.** An installed output with the same version, action and blob is the same build, whatever the manifest lacks.

**Cost.** None.

**Test.** The script, which needs the binary of 4ae497b.
