# A committed quilt patch failed after an update inserted another

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** The hunk for `.pc/applied-patches` was rejected.
- **Cause.** That file has no comments, so its context reaches further than that of `series`.
- **Fix.** A patch that changes `debian/patches` of a `3.0 (quilt)` source loses its hunks for `.pc`, which the build regenerates anyway.
- **Cost.** The script is recipe text, so the next import rebuilds every Debian source.
- **Tests.** `committed_quilt_patch_carries_over_to_an_update_that_inserts_one` and the script.
