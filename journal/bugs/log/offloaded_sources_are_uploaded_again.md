# log/offloaded_sources_are_uploaded_again

**Open.** The fix below was [undone](../../log-small-disks.md#sources) with the rest of its commit, and the script is an expected failure.

Found by an independent model-run check of recoveries. A new version of a package sent its unchanged source of 16 MiB to every replica.

**Cause.** `HEAD` looked only at the disk.

**Fix.** For a blob with a stub it asks the store for the object's size, for up to 2 s. `PATCH` does not, because a hung store would delay each chunk.

**Cost.** An upload no longer replaces a corrupt object before a read or the scrub has found it. Sources up to 1 MiB are still sent without a probe.

**Test.** The script.
