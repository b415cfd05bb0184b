# `upgrade` did not restore a package that it could not move

**Found by.** An independent model-run test of the client.

**Symptom.** After a repair, a package whose latest version was yanked stayed missing, and `shell` failed.

**Cause.** Only the closures of the new release were fetched.

**Fix.** An upgrade ends by restoring what the profile's generations lack, by the ids in their manifests: from the
sources, or from this machine's local builds. Only the current generation waits for a mirror to rebuild an evicted output.

**Cost.** `upgrade` reads every generation of the profile, and calls `lstat` for each of its trees.

**Test.** Its script, and client/local_build_survives_repair_and_layers.sh. CI requires both.
